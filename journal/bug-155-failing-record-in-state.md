# Bug 155: A record that fails an expression after a deduplication or join cannot be skipped or repaired

Found by the tester of the operator's tools, at commit 256570b.

## How it showed

A TUMBLE computes `SUM(1 / price)` over a keep-first deduplication. One record has the price 0, and a checkpoint passes
while the deduplication holds it. The job then fails with "division by zero", without a table, partition, offset or
option. With the record in `scan.skip.records`, it fails with "has changed below offset ..., which the job has already
consumed". Repairing the expression with NULLIF is refused: "this query cannot join a running job". So all queries of
the job stay down until this one is removed with its state. An interval join gives the same error and the same refusal
of the repair, for an expression in its condition or in a window above it. Without the deduplication, the error names
the skip and the job resumes.

## Promise

The error names the table, the partition, the offset and the option that gets past it. With `scan.skip.records`, a
record that fails an expression is hidden, and the job resumes with every open window (docs/incidents.md).

## Cause

Skips apply only at the source, and a row in an operator's state has no offset, so `ThrowRowError` raises a plain
`JobError`. The expression is below the query's last stateful operator, so a repair changes the state fingerprint, and
`FindFirstCompleteWindowStart` refuses the replacement.

## Fix

A repair by `TRY_CAST` or `NULLIF(x, 0)` is accepted and keeps the state. The spec stores an outline of each query, by which it recognizes one
without the earlier SQL. The first version accepted any expression between operators, and mixed two versions in open windows
([bug 233](bug-233-healthy-query-counts-as-repaired.md)).

A skip was rejected: each stored row would need its partition and offset, and a deduplication has already dropped the rows that would take
the skipped one's place, so no skip could give the rows of a replay. A job that failed on an earlier release has no outline; it gets one
when it is resumed unchanged.

A guard such as `CASE WHEN price <> 0 THEN f(price) END` cannot count as a repair, since it may change rows that did not fail and that open windows already have. Such
an edit of a failed job was refused, and now replaces the query (`kept_history.cpp`). The new query takes the start checkpoint of the old one, so its deduplication or join has the saved state,
and only native window aggregates start empty. Their open windows are a gap. `test_the_replacement_of_a_failed_aggregate_keeps_the_operator_below_it` fails at 6cdd2df.
Those windows, and a failing function in a join's condition or below any other operator, remained open in release 0.3.0.

## Test

`test_an_expression_that_fails_on_a_row_in_state_is_repaired` in `tests/integration/job_changes/test_adopted_state.py` has a deduplication, a join and
a join's condition, and fails without the fix. It replaces the test that demanded a skip, and expects the same totals.

## Skipping the row

Two kinds of accepted edits had each left a remainder, so the third fix is no edit. With `lockstep.skip.failing-results`, a row is dropped at the
logical Calc or join condition at which it fails. No earlier row can have failed there, so the policy holds for the whole history, and changes no fingerprint.

| Question | Options | Choice |
|---|---|---|
| Scope | One query; the job | The job. Queries share operators, and a policy for one would be part of the state's identity. |
| Where to catch | Around whole operators; at each logical Calc above state | The latter. Such a Calc is now one transform over its logical input if it can fail, so no other query loses the row. |
| How to report | Through `OperatorOutput` and its wrappers, and a new channel for `Transform`; a thread-local scope | `FailingResultScope`, like `AllocationLimit`. A transform's call that is repeated with fewer rows discards its scope, so nothing is listed twice. |
| `verify` after the setting is removed | Require it to stay; always skip | Always skip. A job that wrongly emitted a row for it still differs. |

The entry has the row's values and no offset: storing one with each row would cost 16 bytes in every deduplication and join. `CalcNode::checks` and errors inside aggregate functions are not skipped.

`test_a_row_in_state_that_fails_a_function_is_skipped` replaces the expected failure, which demanded that a guard count as a repair. Half of the native fuzzer's jobs have the setting.

## Inside an aggregate

Two failures remained for a stored row, and the setting now gets past both without a change of any plan or state.

| Failure | Options | Choice |
|---|---|---|
| One of `CalcNode::checks` | Drop the row; keep it | Keep and list it. No fingerprint covers a check, so queries with and without it share streams and operators, and a drop would take the row from all of them. SQL defines its value; only Flink's is uncertain. |
| A NULL event time in a window aggregate | A further filter; the time transform | The latter drops a row that none of its aggregates could take. A filter would change which aggregates share their state. |

A legacy window reads NULL as 1970, so beside one on the same stream, the row is not dropped and still fails the other aggregate. A LISTAGG beyond the length of a STRING also still fails: it is no single row's fault.

The cost is one test for a NULL mask in each batch of results. `test_failing_aggregate_input.py` replaces the expected failure, and also checks the rows.
