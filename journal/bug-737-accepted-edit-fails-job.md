# Bug 737: an accepted edit that adds a removed sink again fails the job

Found by the simulator, in 1 of 4,800 schedules of `--kind edits` at f5390dfa (seed 7303642). It is open.

**How it showed.** The job failed with "the destination of the new sink has rows that this job wrote through a removed table". A stopped job shows the same error each time: `run --allow-changes` accepts the edit, and fails with
status 3 instead of refusing it. No row is written or lost, and the SQL without that sink resumes the job.

**Cause.** Only a sink's claim tells whether it has rows of the job, and a stopped job claims its sinks after the admission. A running job claims them before, so the simulator's schedule must have had another sequence, which is not traced.

**Attempts.** The seed passes with a later simulator, also on that commit's cases. No fix was tried: the admission would have to read the commit records of three connectors without claiming them.

**Test.** `test_restored_sink.py` covers the stopped job, and is expected to fail.
