# Bug 345: beside another job, a running job stalls if most nodes lose its broker

Found by the tester of the cluster's fixes. It is a regression of the second fix of bug 253. Commit 6cdd2df does not have it; 256570b was not run.

**How it showed.** Three nodes ran a Kafka job and a job without Kafka. After two nodes had lost the broker, the first job committed nothing. With 6cdd2df it recovered in 3 s.

**Cause.** `ConnectivityMonitor` required most other nodes to reach the broker. That rule was meant for a submission whose broker was never reachable, but also held for an outage.

**Fix.** The rule holds only for a broker that has never answered the node. The node remembers the brokers that it has lost, since a new plan has no such history.

**Cost.** As at 6cdd2df, the other jobs move to the remaining nodes too. A node that restarts during the outage has no history, and needs the majority.

**Test.** `test_running_job_continues_beside_another_after_most_nodes_lose_its_broker` in `tests/integration/node_health/test_leader_without_broker.py`. It failed before the fix.
