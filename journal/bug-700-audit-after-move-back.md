# Bug 700: after a move back, `audit` omits the earlier stores

Found by the tester of the operator's tools.

**How it showed.** A job moved from store A to B, to C and back to B. `audit` listed 3 of its 4 late records.

**Cause.** The returning job replaced the record in B, which had the only link to A.

**Fix.** Each inherited trail keeps the predecessor of its record, and `audit` follows those links, reading each storage id once.

**Cost.** None. A job that has already moved back has lost that link.

**Test.** `test_a_job_that_has_moved_back_has_the_audit_trail_of_every_store` in `test_branches.py`.
