# Bug 232: Two queries that gain key conditions adopt one state

Found by the tester of the edits' fixes. Commit a10b460c introduced it; 897b4eb replaces both queries and records a gap.

## How it showed

Two queries have the same DOUBLE sum, the second with `HAVING k <> 'c'`. After a clean stop, the first gains `HAVING k <> 'c'` and the second
`AND k <> 'b'`. Both are reported as "edited: its state is kept", but the open window has the totals 8 and 3 instead of 15 and 15, with no gap.
Sessions are wrong too. With `COUNT(*)` in a TUMBLE, the edit is refused: the aggregates "have one state in the checkpoint".

## Promise

An edited query emits its open windows once, with the rows from before and after the edit (docs/changing-jobs.md).

## Cause

The first query's new state key is the second's earlier one. `StateAdopter::AssignNames` leaves a key that the checkpoint has with its saved
name, and also gives that name to the second query's new key. `successor_keys` counts only earlier keys, so it misses the conflict. The shared
operator then has two members with one `member_id`, and `CheckStateIdsAreUnique` compares only operators.

## Fix

Earlier and new keys must correspond one to one, and an adopted name replaces the saved name of its key. The first attempt only refused such
a key, which replaced a query whose state was right.

## Test

`test_two_queries_that_gain_key_conditions_keep_their_own_states` in `tests/integration/job_changes/test_state_adoption_limits.py`. The control adds another condition.
