# The second test of the fixes of SQL

Tested: f06c98b9, 873e6ea1, a4d07c52, 07de43eb and fbe441b0, with `lockstep run` on files against Flink 2.2.0. No cluster, Kafka or faults were used.

## Finds

Each has cases recorded by Flink, stable over 3 runs, and a passing control. Causes come from Lockstep's code and Flink's rows, not from Flink's plans.

| Bug | What happens | Regression |
|---|---|---|
| 746 | After a NULL value, `CAST(n > LAG(n, 1, 0) OVER w AS INT)` gives NULL, and similar casts of a BOOLEAN give -1, where Flink gives 0. Comparisons that Flink reduces give FALSE or NULL for TRUE. | Yes, a4d07c52. The job failed before; now it commits wrong rows. |
| 749 | `LAG(day, 1, DATE ...) OVER w + INTERVAL '1' DAY` and TIMESTAMPADD give 1969-12-31, and Flink NULL. | Yes, the same |
| 747 | `GROUP BY COALESCE(n, id)`, a CASE that can return the PRIMARY KEY, or `id + 1` is refused, also in a stored job, although 0.4.0 gives Flink's rows. `-(-k)` and a double cast of the key still give other rows. | The refusal is, from 873e6ea1 |
| 748 | A length cast in UNNEST's argument above a union is omitted; Flink truncates. | No |

## What held

Of 380 queries, 283 gave Flink's rows and 21 differed (the finds). 23 were newly refused, 44 were refused or failed as before, and Flink rejected 9.

| Area | Equal queries |
|---|---|
| LAG with a default and overflows: sink casts, column lists, two INSERTs, joins, windows, UNNEST | 154 |
| Length casts above unions: filters, aggregates, ranks, join keys, OVER, CHAR | 43 |
| UNNEST: ordinary arguments with a TTL, and the advised rewrite for ARRAY and MAP | 29 |
| Compared aliases over filters | 21 |
| COUNT and IFNULL of window bounds | 12 |
| GROUP BY of a PRIMARY KEY; rank ranges; half pairs; DECIMAL text | 9; 7; 6; 2 |

- 26 stores of 0.4.0 were checked with `--dry-run`. 13 continue unchanged, and 13 are refused with a message. None loses state silently. `keep-refused-queries` was accepted in 2 of 2.
- Bug 710: 7 keyed jobs stopped by 0.4.0 (SUM, MAX, AVG, FLOAT, LAST_VALUE, DISTINCT, rescaled) resume to the rows of an uninterrupted run. This was not compared with Flink, and spilled state was not tried.

## Changed tests

| Commit | As strict as before? |
|---|---|
| f06c98b9, 07de43eb, fbe441b0 | Yes; additions only. The new test of bug 710 only asserts that a text is absent, so it would also pass if the resumed job read nothing. |
| 873e6ea1 | Yes. The fuzzer accepts one more refusal, "UNNEST of a constant", without checking that it is needed. |
| a4d07c52 | Yes. The failing case moved unchanged to the cases that need Flink's rows, and a case in a view took over its check of the error. |
| 5e464bc7 | The pytest file only gains tests. The `flink` link is **weaker by design**: a sink that varies in any of 8 repeats is not compared at all, not even its stable rows or against the results that Flink did give. That is counted, without a limit. It draws more forms, and the other links compare as before. |
| 25659fb4 | **Narrower for the `flink` link**, as the journal says: it drops every query with a repeated table and any interval join (97 of 600 queries in 200 seeds), also if that join reads two different tables or no row is late. The other links are unchanged. |

## Leads

- The refusal of a stored query always says "Apply that rewrite with --allow-changes --open-windows finish". For an updating query or a deduplication, the rewrite is refused (6 of 6, constant UNNEST and casts above a union; dry runs with `--allow-changes` only). docs/changing-jobs.md says so, but the message does not. For the casts this hits jobs whose values are never overlong too.
- A constant UNNEST is refused in three forms that gave Flink's rows on the test input: below a regular inner join, over a PRIMARY KEY that does not repeat, and below LISTAGG.
- A stored job of 0.4.0 should get bugs 746 and 749 when its plan is renewed (bug 723); not run.
- Lockstep runs `LAG(double_column, 1, 0)` and `LAG(bigint_column, 1, 0)`, which Flink rejects.
