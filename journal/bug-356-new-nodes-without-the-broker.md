# Bug 356: beside another job, new nodes without the broker stall a running job

Found by the second tester of the fixes to the cluster and the engine. It remains of bug 345. Commit 6cdd2df does not have it; 256570b was not run.

**How it showed.** Two nodes ran a Kafka job and a job without Kafka. Three nodes joined that could not reach the broker, as in a new subnet without a firewall rule.
The Kafka job had not committed its next 600 records after 35 s, in two of two runs. With 6cdd2df the whole test took 14 s.

**Promise.** A node that cannot reach a broker that another node reaches goes into standby, and the jobs continue on the others (CL11).

**Cause.** `ConnectivityMonitor::HandleTick` requires a majority for a broker that has never answered the node, also if the job has been running on other nodes.
Each new node needs three successes from four peers, of which two reach the broker.

**First fix.** One success sufficed if the job had published a checkpoint before the node's first attempt of it. Only the leader's memory had that fact. It was missing
after a change of the leader, and until the nodes had reported the first publication. A new node that itself led had no attempt, and so always needed the majority.

**Fix.** The majority rule holds only for the nodes of the first attempt since the job's admission, as in bug 253. The log tells any leader whether there has been one, since the admission clears `attempt_id`.

**Cost.** A restarted node counts as new, so restarts can move all jobs to the few nodes that reach the broker of a job that has started. The others return when that job is stopped.

**Tests.** `test_running_job_continues_beside_another_after_nodes_without_its_broker_join` and `test_job_continues_beside_another_after_a_restart_with_most_nodes_without_its_broker` in `tests/integration/node_health/test_missed_standby.py`.
