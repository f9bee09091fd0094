# Bug 357: a few slow connections of other nodes keep a node without the broker a member

Found by the second tester of the fixes to the cluster and the engine. It is a regression of the fixes of bugs 302 and 341. Commit 6cdd2df does not have it; 256570b was not run.

**How it showed.** Three nodes counted six partitions in windows of 1 s. For 55 s, nftables dropped all of one follower's packets to the broker, and a share of all other clients'.

| Share | Longest gap in the output | With 6cdd2df |
|---|---|---|
| 2% | 2.3 s | 2.9 s |
| 5% | 10.9 s | 2.9 s |
| 10% | All 55 s, without a standby | 3.1 s |

**Promise.** A node that alone cannot reach a broker for 1 s goes into standby, and the jobs continue on the others (CL11).

**Cause.** `ConnectionContext::IsServerReliable` needs 32 of 32 connections to succeed, each step within 500 ms. One lost SYN packet costs 1 s.

**Test.** `test_node_without_the_broker_goes_into_standby_although_a_few_connections_are_slow` in `tests/integration/test_missed_standby.py` is expected to fail.
