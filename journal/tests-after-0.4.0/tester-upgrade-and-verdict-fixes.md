# Test of the fixes of upgrades, starts, file markers and verdicts

## Finds

Each repeated, and its control passes.

| Bug | Severity | Find |
|---|---|---|
| 738 | Wrong rows | Upgraded nodes that take over a running job of 0.4.0 continue a stored plan that `submit` refuses (bugs 543, 545, 552, 553, 713, 714). There is no warning, and `verify` passes. |
| 743 | Lost or wrong rows | A stored join keeps ignoring its STATE_TTL hint without a refusal if the job also sets `table.exec.state.ttl`. `verify` passes. |
| 744 | Lost rows | With `CreateTime`, one record whose event time and Kafka timestamp are both in the future lets a successor accept partial windows. Remainder of 679. |
| 745 | Lost rows | In watermark order, an outlier that is its partition's last record does the same. Remainder of 679. |
| 739 | False alarm | **Regression of 05d4adec.** In watermark order, one late record after a gap of over 5 s refuses a successor for good, also with one partition. Only the journal admits it. |

## What held

- **File sinks.** Two runs of 3 minutes on 3 nodes, each upgraded from 0.4.0 by a kill, with 34 kills and 30 pauses in all. Each had two directory sinks and two on MinIO, half with mostly empty checkpoints, and a consumer that
  archived published files. None of 28,220 rows was lost, repeated or behind a marker. Earlier runs repeated rows: their consumer did not await `published-CHECKPOINT`.
- **Upgrades.** 0.4.0 ran 377 recorded cases. The new release flagged none of the 352 with right rows. Of the 25 others it flagged 10; 6 more, stored before their first record, resumed with a new job's rows, and 9 with overrides or idleness were not examined.
  32 refused cases of 0.4.0 were refused, and all continued with `keep-refused-queries`. 33 other stored cases, mostly updating ones, gave a new job's rows, and 3 were refused.
- **Ways forward.** After a takeover: two rewrites, the setting, and one switch kept their open windows. A live TRY_CAST repair above a shared deduplication kept the state, for both releases.
  9 harmless edits of a union with LEFT were accepted for both releases.
- **Moved sinks.** 5 moves with new expressions equalled a new job. 4 changes of a key condition were refused.
- **Successors and trials.** 11 of 12 stateless successors of joins and windows continued exactly. The refused one replaced a join of two tables with unequal ends in one topic. A trial of 0.4.0 resumes, and one in production's store is refused.
- **`verify` and `diff`.** `verify` found all 54 lost, repeated or changed rows in stopped inner and outer interval joins with late records. `diff` accepted 9 right sinks (CSV options, partitions, Avro, Parquet) and found all 54 single-row differences.

## Changed tests

| Test | Strictness |
|---|---|
| `test_a_stopped_total_over_an_outer_interval_join_...` (37b45dc8) | **Weaker.** The expected failure required `verified` for the stopped job. It now accepts any verdict but `different`, and requires `verified` only at the end. |
| `test_planted_errors_in_a_topic_are_found` (414146ca) | **Weaker**, as bug 597's fix intends: a lost first message gives `cannot decide`. The status is still 1. |
| `test_a_skipped_message_is_not_required` (414146ca) | Slightly weaker: a tombstone and a removed option replace the lost last message. |
| `test_an_outlier_in_a_first_record_...` (37b45dc8) | Same assertion, but its override's watermark changed from null to 0. |
| `test_stored_refused_cases.py` (a87cdb41) | As strict. Four of nine rewrites use `discard` on a store without rows, so they show nothing about state. |
| `test_stored_refused_queries.py`, `test_stored_rewrites.py`, `test_key_edit_with_replaced_query.py`, `test_successor_union.py`, `test_parquet_sink.py`, `test_verify_nested_directory.py`, `test_version_switches.py`, `test_reference_command.py`, `file_sink_test.cpp` | As strict or stricter. |
| `test_diff_accepts_a_sink_with_the_rows_of_the_reference` (414146ca) | Removed. Its replacement, `test_directory_diff.py`, was not reviewed. |

The others only gain tests or move helpers.

## Leads

- For an unused outer window join, the refusal says to remove the join with `--open-windows finish`. That is refused when the rest has no state, although the manual promises a switch for fixed windows. Seen once; the other rewrite remains.
- `IsRepair` is symmetric, so a healthy job may now change TRY_CAST to CAST and keep state that the new query could not have computed. One such edit was accepted.
- A job that fails at a takeover counts as failed, which skips the check of an updating query's changed expressions.
- `PassageTracker` trusts the second of two future-dated records at the start of its scan.
- With `window-end.until`, the search ignores later event times also for a regular join's table with a horizon, whose rows match any window.
- Not run: two concurrent copies of a job, a crash during `delete`, `audit` after a move back, `verify --from` with per-table starts, and tombstones.
