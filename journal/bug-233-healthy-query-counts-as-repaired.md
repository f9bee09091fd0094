# Bug 233: After any failure, a change of a healthy query counts as a repair

Found by the tester of the edits' fixes. Commit a10b460c introduced it; 897b4eb refuses the edit.

## How it showed

A job with a TUMBLE over a deduplication fails on a malformed record. It is resumed with `scan.skip.records` and an edit. The query is reported as
"edited", no gap is recorded, and its open window is that of neither version:

| Edit | Earlier version | New version | Committed |
|---|---|---|---|
| `SUM(100 * price)` becomes `SUM(price)` | 1000 | 10 | 604 |
| `HAVING k <> 'a'` is removed | No row | 10 | 4 |
| The key `k` becomes `UPPER(k)` | `a`: 10 | `A`: 10 | `A`: 6, and another row for the rest |

Without the failure, the edit is refused.

## Promise

Later rows, "also of windows that are open, reflect the change" (the change report). Another key, aggregate or filter replaces a query, as does a
removed key condition; only the repair of a failed query keeps the state (docs/changing-jobs.md).

## Cause

`StateAdopter::MatchQuery` knows only that the job has failed, not which query or why. `IsRepair` accepts any expression and ignores all filters
between operators, so the saved accumulators and keys continue under another meaning.

## Fix

A repair is now only `TRY_CAST` for `CAST`, or `NULLIF(x, 0)` for an exact divisor. Both leave the value of every row that did not fail, so
the saved state is that of the new query. The outline is a fingerprint with these edits undone, and covers filters and join conditions. Recording
which query had failed was rejected: its own windows would still mix two versions. The cost is that other failures of bug 155 have no repair.

## Test

`test_an_edit_after_a_malformed_record_emits_only_whole_windows` in `tests/integration/job_changes/test_state_adoption_limits.py`. The control has no failure.
