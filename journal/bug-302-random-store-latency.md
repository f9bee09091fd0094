# Bug 302: an S3 server with random latency puts healthy nodes into standby

Found by the tester of upgrades and connectors. It is the rest of bug 250. It showed at 665ede5a; 6cdd2df and 256570b were not run, and the
latter has no such standby.

**How it showed.** Three nodes use two S3 servers. A proxy delays 30% of every node's requests to the second by 5 s, and none fails. In each
of four runs of 60 s, one or two nodes logged "it alone cannot reach" that server.

**Promise.** Only a node that alone loses a server goes into standby, and a slow store only delays commits (`docs/operations.md`, Failures).

**Cause.** `StoreMonitor::ProbeServer` takes one fast response on another node, beside a few slow ones on the asking node, as proof of a
local fault.

**Fix.** Both sides take eight samples. The other node reports success only if eight consecutive requests of its own are each answered within 1 s. The asking node starts up to
eight within 1 s, and one response within 2 s clears it. If requests are slow independently with any probability, both happen at most once in 65,536 probes.

**Cost.** A real loss is detected seven round trips later. A node that has lost a server stays a member for longer if that server is also erratic for the others.

**Test.** `test_server_with_random_latency_for_all_nodes_puts_none_into_standby` in `tests/integration/node_health/test_store_latency.py`. The test of
bug 250 is its control.
It failed in three of four runs at commit 6cdd2df. Brokers had the same mistake; see bug 106.
