# Bug 341: one node with packet loss to the broker stalls all output again and again

Found by the tester of the cluster's fixes. It is a regression of the probe with several connections. Commit 6cdd2df does not have it; 256570b was not run.

**How it showed.** Three nodes counted six partitions in windows of 1 s. For 70 s, nftables dropped 45 to 60% of one follower's packets to the broker.

| Build | Runs with a standby | Longest gap in the output |
|---|---|---|
| 6cdd2df | 4 of 4 | 2.1 to 6.3 s |
| Just before the change of the probe | 2 of 2 | 4.1 and 4.5 s |
| With it | 0 of 4 | 14 to 34 s |

**Promise.** After any single failure of a node, commits are never more than one interval plus 10 s apart (CK11, CL11).

**Cause.** `ConnectionContext::ProbeServer` succeeds if any of 8 connections does, which is almost certain at that rate of loss.

**Fix.** Most of the 8 connections must succeed. That alone would bring back bug 302: if a quarter of all nodes' connections fail, the other node's 8 would succeed and
the probe then fail in 1% of the cases. So the other node now needs 32 successes, in 8 rounds of 4. By calculation, that leaves under 1 in 5,000 at the worst rate.

**Cost.** The bound was 1 in 65,536. A successful indirect probe opens four times as many connections.

**Test.** It failed before the fix: `test_node_whose_requests_to_the_broker_often_hang_goes_into_standby` in `tests/integration/node_health/test_fault_attribution.py`.

**S3.** `StoreMonitor::ProbeServer` still has the old rule, from the fix of bug 302. A proxy delayed 50 or 70% of one node's requests to the second server by 12 s,
in one run of 60 s each. The node never went into standby. With 6cdd2df it did after 45 and 23 s, so that commit also had gaps of over 20 s.
