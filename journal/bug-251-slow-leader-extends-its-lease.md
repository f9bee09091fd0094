# Bug 251: a leader whose own store requests slow down gradually is not replaced

Found by the tester of the cluster's fixes. Commit 4b2cba51 introduced it with the fix of bug 152; 897b4eb and 256570b do not have it.

**How it showed.** A proxy delayed only the leader's S3 requests, by 0.5 s at first and by 0.25 s more each second. The two followers had no delay.
At a final delay of 6 s, commits were 12 s apart instead of 1 s until the run ended, and no node logged a warning. When the delay kept growing, the leader remained
beyond the S3 client's timeout of 10 s, and nothing was committed for 33 s. Commit 897b4eb replaced the leader after 5 s.

**Promise.** After a single failure of a node, commits are at most one interval plus 10 s apart, and no operator is needed (CK11).

**Cause.** `LogWriter::FinishAppend` raises `append_delay_ms`, and with it the leader's own timeout and its lease, from the leader's measurements alone.
The followers' `StoreProbe` sees a fast store every second, but nothing compares the two.

**Fix.** While `append_delay_ms` is above 0, the leader runs the followers' `StoreProbe` too. A pong says whether its sender's last three probes were fast.
The leader gives up if two consecutive probes of its own exceed 1 s while it gets such pongs. Comparing its appends with the followers' listings was
rejected, since it would depose every leader of a store whose writes are slow (bug 252). The cost is one listing a second while appends are slow.
By the code, a leader whose writes alone slow down gradually still remains; that needs a probe that writes, as bug 263 does.

**Test.** `test_leader_whose_own_requests_become_slow_is_replaced` in `tests/integration/node_health/test_store_latency.py`.
It was an expected failure before the fix.
