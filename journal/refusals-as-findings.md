# Refusals as findings (bugs 249, 326, 366, 379, 380, 399, 403)

## Problem

These bugs have one cause: Flink's optimizer simplifies an expression by a rule that is unsound for it. Each earlier fix imitated one more spelling and left others.
Refusing the forms was rejected each time, because a `PlanError` also stops a stored job, and its `verify` and `audit`.

## Design

The planner still plans such a query exactly as before, and appends to `Query::refusals`. Admission throws the first refusal of each query that the checkpoint does not have with the same
fingerprint and sink, and warns of the others. `explain`, and `reference` without a store, throw them all.

| Option | Verdict |
|---|---|
| A compile option that turns the exceptions off | Rejected: which queries are stored is known only after compilation. |
| Find each form in the final plan | Only for join conditions (249), where the test is whether `OverflowGuard` would change the condition. Elsewhere the plan has lost Flink's nullability. |
| Follow values through the bound relation (`ValueTracer`) | Chosen. A form can span subqueries, as a flag that CASE computes and an outer filter compares. |
| Mark expressions in the binder | Chosen for casts (326, 366), since the binder folds and merges them. |

The imitations, such as `number_text_casts.cpp`, could not be deleted: stores without a plan need them to reproduce their fingerprints.

## Measurements

384 probes of one query each ran on Flink 2.2.0, on release 0.3.0 and on this change. They aim at these forms and at bug 64, so the shares say nothing about real jobs.

| Release 0.3.0 | Now equal | Now refused | Now fails the job | Still differs |
|---|---|---|---|---|
| Other rows than Flink: 84 | 0 | 75 | 7 (bug 64) | 2 (bug 64) |
| Failed the job: 40 | 0 | 35 | 5 | 0 |
| Equal rows: 229 | 194 | 34 | 1 (bug 64) | 0 |

The other 31 were refused before too.

## Wrong guesses

- "A variance may be compared in a positive filter." `s > 1 OR s <= 1` becomes TRUE in Flink, and so do `s < 1 OR s = 1 OR s > 1` and two such branches of a CASE with one result. `COUNT(s)` becomes `COUNT(*)`.
- "Only a FILTER that compares a bound with itself." `IS NOT NULL`, `TRUE OR`, complementary ranges, and each of them in a CASE argument change the slicing too. Folding `x = x` would have fixed few of these, and
  renamed the state of stored queries. Refusing every FILTER that reads a bound would hit `ts >= window_end - INTERVAL '2' SECOND`, which is ordinary and correct.
- "Only computed constants lose digits." A written literal does too once it passes a subquery or QUALIFY, and so does `a / 3` under `WHERE a = 1.00`.
- "Refuse every short cast of a DOUBLE, and every oversized candidate." Selecting or concatenating `CAST(d AS VARCHAR(20))`, and `WHERE rate IN (10, 100)`, are ordinary and were equal in the probes, so they stay.

The first rules refused all 60 wrong queries of the first probes. A second set, written against the rules, found 8 more, so further spellings may exist.

## Tests

`tests/sql/refusal_rules_test.cpp` has refused and accepted forms with their positions. The cases in `tests/refused_cases` ran on 0.3.0; the `_rewritten` cases record their rewrites from Flink.
`test_stored_refused_queries.py` resumes, verifies and edits a store of 0.3.0. Four cases that gave Flink's rows are now refused, and `stored_query_test.cpp` still compares their rows.
