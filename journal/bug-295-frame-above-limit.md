# Bug 295: a frame of over 2 GiB restarts the job without end

Found by the tester of the leads. Commits 256570b and 6cdd2df have it.

**How it showed.** One record has a string of 1 MiB and an array of 5,000 elements. A query unnests the array and aggregates the
string by element. On two nodes the connection fails with "Message too long", which only the debug log has. On one node the job
finishes in a second. A job with 4,000 computed strings of 1.3 MB restarted from checkpoint 0 every 7 s until it was killed.

**Promise.** Rows are the same at any node count (EQ1), and a job that cannot continue fails with the cause (CK10).

**Cause.** Rows share a string in memory, but each has its own copy in a frame, and the frame is not divided. `TcpConnection`
refuses one above `kMaxFrameSize` as a failure of the link, so every attempt builds it again.

**Fix.** Successive rows that share a long string share it in a frame too. The router divides a batch by the bytes of its strings, so a
frame has at most 64 MiB of them or one row, and waits for the receiver in between (see the entry of bug 73). A single row of over
2,000 MiB fails the job with its size; no test builds one. Dividing alone would have made the receiver hold a copy for each row.
Checkpoints keep their format.

**Test, which failed before.** `test_copies_of_a_wide_row_do_not_restart_the_job` in `tests/integration/memory/test_operating_limits.py`.
