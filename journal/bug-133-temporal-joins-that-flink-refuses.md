# Bug 133: Flink refuses some accepted temporal joins, so nothing checks their rows

Found in the Flink fuzzer's count of jobs that only Flink refuses.

## Cause and fix

Of 56 joins run on Flink, it refuses three kinds:

| Condition | Fix |
|---|---|
| `IS NOT DISTINCT FROM` between nullable columns of two types, which Flink takes for a key without converting them | Refused too. The message names `=`, which matches NULL values in a temporal join and gives the same rows. |
| `=` that widens the key of the versioned table, as BIGINT with INT | Still accepted, because users would gain nothing from a refusal. For a primary key it has the plan of `IS NOT DISTINCT FROM`, which Flink runs directly in an INSERT. The fuzzer now casts the left key, so Flink checks the rest of these jobs. |
| An INNER join whose condition is never true | Still accepted; it has no rows. |

The fuzzer showed a fourth: Flink cannot plan a temporal join in a view below a window ("unexpected correlate variable"). The same query in a WITH clause has
the same plan in Lockstep, so it stays accepted, and the fuzzer writes that spelling.

Flink also refuses a VARCHAR column for a CHAR sink. Released jobs may use that, so it stays accepted. It gives the rows that Flink gives with a CAST,
as `test_a_char_sink_gives_the_rows_of_the_casts_that_flink_requires` checks.

Cost: the first kind needs its rewrite.

## Test

The case `temporal_join_null_safe_key_of_two_types`, which was accepted, and its `_rewritten` case. `temporal_join_widened_key` has Flink's rows for the
second kind, and `TypeRefusals.WidenedVersionKeyHasThePlanThatFlinkChecks` compares the plans.
