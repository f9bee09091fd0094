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

**Fix.** The other node opens 8 rounds of 8 connections and tolerates 9 failures, but no round without a success. To keep bug 302 fixed, the direct probe takes
two more rounds if 1 to 4 of its first 8 connections succeed, and most of the 24 decide. By calculation, a wrong standby stays under 1 in 5,000 probes at the worst rate,
and the other node's probe succeeds in 99.9% of the cases if 5% of its connections fail, in 90% at 10%, and in 50% at 15%. The runs with nftables were not repeated.

**Cost.** A successful indirect probe opens twice as many connections, and each round with a slow one takes 500 ms. A partial loss, as in bug 341, is detected up to 2 s later,
and by 46% of the probes instead of 64% if half of the connections fail.

**Test.** `test_node_without_the_broker_goes_into_standby_although_a_few_connections_are_slow` in `tests/integration/node_health/test_missed_standby.py` failed before the fix.
