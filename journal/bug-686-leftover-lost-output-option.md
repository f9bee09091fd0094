# Bug 686: a leftover `sink.skip.lost-output` hides the loss of a new job

**Found by** reading, and then reproduced: a new job with the option of an earlier one resumed without an error after its table had lost all rows.

**Cause.** The value was only a checkpoint id, and every job starts at 1.

**Fix.** The value also has the id of the destination, which is new for each job and table, and applies only there. No release has had the earlier form, and it costs nothing.

**Test.** `tests/integration/postgresql/test_jdbc_lost_output_option.py`.
