# Bug 250: an S3 server that is slow for all nodes puts all but one into standby

Found by the tester of the cluster's fixes. Commit 4b2cba51 introduced it with the fix of bug 164; 897b4eb and 256570b do not have it.

**How it showed.** Three nodes used two S3 servers, and a proxy delayed every request to the second one equally for all nodes. No request failed.
Within seconds two nodes logged "it alone cannot reach S3 server 2 of the store", and the job rolled back twice.

| Delay | Nodes that went into standby | Longest time between commits |
|---|---|---|
| 1.5 s | 0 | 2 s |
| 2.5 s | 2 | 12 s |
| 3 s | 2, until the run ended after 75 s | 15 s |
| 5 s | 2, likewise | 25 s |
| 3 s, commit 897b4eb | 0 | 4 s |

**Promise.** Only a node that alone loses a server goes into standby, and a slow store only delays commits (`docs/operations.md`, Failures).
Here one node gets the load and the state of the whole cluster.

**Cause.** `StoreMonitor::ProbeServer` accepts the response to any call. The other node therefore reports success when a request that it sent 3 s ago
ends within the probe's 1 s. The asking node's request has ended at the same time, so its direct probe sees only a new request, which exceeds
2 s. The health check of the standby has that timeout too.

**Fix.** A probe counts only calls that started during it, so the other node reports success only if it has measured a latency under 1 s.
The asking node also checks that the server is still silent, since its uploads can delay its own probe. A server whose latency varies at random
between under 1 s and over 4 s can still put a node into standby.

**Test.** `test_server_that_is_slow_for_all_nodes_puts_none_into_standby` in `tests/integration/node_health/test_store_latency.py`.
It was an expected failure before the fix.
