# Test of the fixes of SQL

Commits f0baf72d, 01bc37cc, ebfc0415, ee8143b2 and ce8b3214. Rows were judged by Flink 2.2.0.

## Finds

| Bug | Regression | Effect |
|---|---|---|
| 715 | Yes | A truncated emoji from JSON_VALUE or LPAD beside a ROW_NUMBER is committed as `\uD83D`, where Flink has `?`. The job used to fail. |
| 716 | No | UNNEST of a constant is a regular join in Flink. A TTL, DOUBLE sums, LAST_VALUE and Top-1 ties differ. This is ordinary SQL. |
| 717 | Yes | Compared aliases lose NULL rows over a filter that is always true. Over UNNEST they keep too many. |
| 718 | Yes | `r BETWEEN 0 AND 1` with `NOT IN (0)` or `IN (1, 2)` breaks ties the other way. |
| 719 | Yes | `run` refuses an unedited job of 0.4.0 with a nested TTL hint or a Unicode space. `--allow-changes` is refused or discards state. |
| 720 | No | `COUNT(HOUR(window_end))` and IFNULL with a bound give other sessions. |
| 721 | No | A key `k + 0`, or a COUNT in a constant condition, escapes the refusal of bug 551. |
| 722 | No | A DECIMAL's text that overflows by rounding gives a value instead of NULL. |
| 723 | No | A job of 0.4.0 still fails at a half pair, and is advised to drop the record. A cosmetic edit gets past it. |
| 724 | No | A bare SELECT repeats unchanged rows with HAVING or a TTL. |

Bugs 107 and 618 still have expected-failure tests, and so do forms of 64 and 366. They are not closed.

## What held

Of 414 queries, 354 ran on Flink. Both binaries refused or failed the others. These areas showed no wrong row:

- 481: about 50 joins with a TTL. Two plausible ones with equal rows are newly refused: a `CASE a.s WHEN ...` over both sides in WHERE, and IFNULL of a NOT NULL column.
- 543: 5 placements of the hint. 546: 16 uses of a view with OVER. 547: about 20 outer joins; anti-joins are accepted. 548: 15 derived times. 407: 6 aggregates.
- 155: 14 windows over results with NULL times, also on a shared stream. Only the job without the skip setting was compared.
- 13 jobs that the new binary stored resume with their new kernels.
- Over 200 jobs that 0.4.0 stored were resumed, nearly all from their first checkpoint. Only the form of bug 719 was refused.
- A node of 0.4.0, restarted with the new binary, kept 4 of 4 jobs running.

## Changed tests

| Test | As strict as before? |
|---|---|
| `test_debezium.py` | Stricter: it requires the refusal and checks the rewrite's rows. |
| `test_bare_select.py`, `test_migrated_statements.py` | Stricter: expected failures became assertions. |
| `test_flink_oracle.py`, `test_optimizer_dependent_forms.py` | Yes: only a path or message changed. |
| `test_known_bug_cases.py`, `test_refused_cases.py` | Yes. 23 expected failures now require a refusal with its rewrite, and the others Flink's rows. The mark of `number_text_to_tinyint` has no case left. |
| `refusal_rules_test.cpp` | Yes: no line was removed. |
| `test_decoded_values.py` | Yes. Two failures moved below state, and `surrogates_in_patterns` records rows for such stateless forms. |
| `test_undetermined_values.py` | Yes. Two forms were wrapped, and recorded cases cover the plain ones. The deleted test of bug 155 passes, and its replacement also checks rows. |
| `tools/fuzz/declared_stops.py` | Looser, by design: it accepts five more refusals, and "renew each other" matches more messages. A false refusal by these rules does not fail the fuzzer. |
| `tools/fuzz/queries.py` (c6179794) | The comparison is as strict, but coverage is narrower. Window copies keep the original time in 10% of draws instead of 50%, have one bound instead of two, and are absent where no cascade is allowed. That also thins deduplication, OVER and joins over copies with equal times (bug 544), which Flink can compile. Excluding only a following window aggregate would keep them. |

## Leads

- `<>`, `<` and NOT between aliases; only `=` was tried.
- Planning a stored query of bug 552 again can replace it and discard its state (two outer interval joins). No warning says that its stored filter differs from Flink's.
- Flink's planner fails on `r <= 1 AND r <> 0`, which Lockstep runs.
- Not run: Debezium (562) on Kafka, jobs of 0.3.0 and earlier, the skip setting on several nodes, and faults under load.
