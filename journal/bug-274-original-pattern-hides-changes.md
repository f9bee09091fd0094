# Bug 274: `scan.original-pattern` hides every later change of the pattern

Found by the tester of the last fixes. Commit 4e49a5e5 introduced the option, so 256570b and 897b4eb do not have it.

**How it showed.** A finished job with that option was run again with a `source.path.regex-pattern` that matches another file.
It exited with 0 and did not read that file. Without the option, the change is refused.

**Promise.** A change of a fixed option is refused once the job has a checkpoint (`docs/changing-jobs.md`).

**Cause.** `GetOptionIdentity` returns only the original pattern, so no checkpoint records the rewritten one.

**Fix.** The table's identity also has the hash of the rewritten pattern, which is fixed. A checkpoint without one adopts it as a migration does, so a
wrong rewrite can be corrected until the job saves a checkpoint with it. Fixing it at admission would have locked out a job after one typing error.

**Test.** `test_a_pattern_that_matches_other_files_is_refused` in `tests/integration/file_sources/test_file_input_edge_cases.py`.
It fails at 6cdd2df, as does `test_a_rewrite_can_be_corrected_until_its_first_checkpoint` in `test_rewritten_patterns.py`, which uses a store of 0.2.0.
