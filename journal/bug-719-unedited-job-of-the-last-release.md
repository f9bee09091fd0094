# Bug 719: `run` refuses an unedited job of 0.4.0 after the fixes of bugs 543 and 559

Found by the tester of the fixes of SQL.

**How it showed.** A job with a STATE_TTL hint that 0.4.0 had ignored was told to resume with its original SQL, which it had. One with U+3000 before a column's name got the same message, and `--allow-changes` discarded its open windows.

**Cause.** A query that gains its first TTL gets another source digest, so its stored plan was not found. The other job's column has another name now, and nothing said so.

**Fix.** A stored query without a TTL also matches the digest of its text with a hinted one. It is then [refused like any stored query](stored-refused-queries.md) whose rows differ, with the rewrite and the setting that keep its state. The other refusal names the stored column and the backquotes that keep it.

**Cost.** Both jobs are still refused until the user decides, since their stored plans give other rows than their text.

**Test.** `test_a_stored_query_is_refused` in `test_stored_rewrites.py`, and `test_the_refusal_names_a_column_that_has_lost_its_unicode_space`.
