# Bug 578: a node that loses only its large packets to the brokers stalls its sinks

**Found by** the tester of the cluster's history. One follower of five lost its packets of over 1,400 bytes, and its sink got no row for the fault's 70 s.

**Cause.** The node noticed the silence, but its probe of the broker was a small request, which succeeded. So it never went into standby. The report had suspected that other responses hide the silence; the fix did not need that.

**Fix.** A probe's ApiVersions request has a client id of 10,000 bytes, which exceeds a jumbo frame. Unlike padding after the request, that is valid for every broker, and needs no login. With the tester's packet filter, the longest
pause was then 3 s, in one run.

**Cost.** 10 KB for each connection of a probe, which runs only after a silence.

**Test.** `test_sinks_continue_while_a_node_loses_its_large_requests` in `tests/integration/node_health/test_leader_without_broker.py`.
