# Bug 299: nested `JSON_STRING` calls exhaust memory

Found by the tester of the leads. Commits 256570b and 6cdd2df have it. It is a rest of bug 95.

**How it showed.** Each call doubles the number of backslashes. A job with 40 nested calls on one row was killed at 1 GiB of RSS,
and one with 4 calls finishes. As many calls of HEX or REGEXP_REPLACE fail the job with the limit.

**Promise.** A function's result that exceeds its arguments by 64 MiB fails the job (`docs/functions.md`).

**Cause.** `json_constructor_functions.cpp` does not call `CheckStringGrowth`.

**Fix.** `JSON_STRING`, `JSON_OBJECT` and `JSON_ARRAY` check their result. That alone still took over 1 GiB, since the call that fails
builds 256 MiB in several copies. So the quotes and backslashes of a string above 64 MiB are counted before it is serialized.

**Test, which failed before.** `test_a_json_string_of_gigabytes_fails_the_job` in `tests/integration/memory/test_operating_limits.py`.
