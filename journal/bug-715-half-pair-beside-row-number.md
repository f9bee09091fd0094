# Bug 715: half of a surrogate pair in the select list of a ROW_NUMBER is wrong

Found by the tester of the fixes of SQL. It came from the fix of bug 64, before which the job failed. The form with a regular expression is older, and is open.

**How it showed.** `JSON_VALUE` of a truncated emoji beside a ROW_NUMBER wrote the half, and Flink a `?`.

**Cause.** Flink computes that select list below the ROW_NUMBER, so the result passes an exchange. Lockstep computes it above.

**Fix.** `CollectCallsBelowRanks` finds those calls in the bound query, and they give the `?`. Moving them below the operator was rejected, since that replaces the state of ordinary queries.

**Still open.** A function there that tells a source's surrogate from `?`, such as `REGEXP_REPLACE(w, '[?]', 'c')`, sees the `?`, because the stored row has lost the surrogate. A check below the operator could fail the job instead; it was not built.

**Test.** The cases `half_pair_beside_row_number*`. The one that ends in `_regexp` is an expected failure.
