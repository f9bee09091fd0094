# Bug 743: a stored join keeps ignoring its STATE_TTL hint if the job has a TTL too

Found by the tester of the fixes of upgrades and verdicts. It is the rest of [bug 543](bug-543-ttl-hint-of-nested-join.md).

**How it showed.** A job of 0.4.0 with a TTL of 1 h and an ignored hint of 5 s resumed without a warning, and joined rows that were 41 s apart.

**Cause.** The comparison of the stored and the compiled plan asked only whether each operator had a TTL.

**Fix.** It compares the durations, for each input of a join. The job's setting is part of the source digest, so an edit of it never reaches this comparison.

**Cost.** Such a job is [refused](stored-refused-queries.md) until it is rewritten or has the setting that keeps it.

**Test.** The hints in `test_replaced_plan_at_takeover.py`.
