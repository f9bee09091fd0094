# Bug 356: beside another job, new nodes without the broker stall a running job

Found by the second tester of the fixes to the cluster and the engine. It remains of bug 345. Commit 6cdd2df does not have it; 256570b was not run.

**How it showed.** Two nodes ran a Kafka job and a job without Kafka. Three nodes joined that could not reach the broker, as in a new subnet without a firewall rule.
The Kafka job had not committed its next 600 records after 35 s, in two of two runs. With 6cdd2df the whole test took 14 s.

**Promise.** A node that cannot reach a broker that another node reaches goes into standby, and the jobs continue on the others (CL11).

**Cause.** `ConnectivityMonitor::HandleTick` requires a majority for a broker that has never answered the node, also if the job has been running on other nodes.
Each new node needs three successes from four peers, of which two reach the broker.

**Fix.** One success suffices if the job had published a checkpoint before the node's first attempt of it. The standby of such a node leaves the other jobs
the nodes on which the job was running. Nodes that were members at the submission, as in bug 253, still need the majority.

**Cost.** A restarted node counts as new, so a rolling restart can move all jobs to the few nodes that reach the broker of a job that has published.

**What remains.** A new leader knows of no published checkpoint until the next one. A node that joins in that interval still needs the majority; this was not run.

**Test.** `test_running_job_continues_beside_another_after_nodes_without_its_broker_join` in `tests/integration/test_missed_standby.py` failed before the fix, and passed five of five runs with it.
It keeps its mark, because it fails if the nodes join before the leader has received the reports of the first publication.
