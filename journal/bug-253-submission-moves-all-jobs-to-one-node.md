# Bug 253: submitting a job whose broker only one node reaches moves all jobs to that node

Found by the tester of the cluster's fixes. Commit 4b2cba51 introduced it with the fix of bug 135; 897b4eb and 256570b do not have it.

**How it showed.** Four nodes ran a job that uses no Kafka. A second job was submitted whose broker answered only one follower, as with an incomplete firewall
rule or a `localhost` address. Within seconds the other three nodes were in standby, and the first job had rolled back three times and ran on one node.
It still did 40 s after the second job had been stopped. With commit 897b4eb all four nodes remain members.

**Promise.** Submitting, stopping or losing a job does not pause or restart the other jobs (CL7). Standby is for a node that alone cannot reach a broker (CL11).

**Cause.** `ConnectivityMonitor` now watches jobs that have never started, and one successful probe by any member suffices, so each leader in turn resigns. Nothing limits
the share of nodes in standby. The standby does not end with the job, but only when the broker answers or after `kMaxStandbyTime`, 10 minutes.

**Fix.** If several jobs are active, a leader whose own plan finds a broker silent asks up to four members, and goes into standby only if most of them
reach it. Otherwise the other jobs keep their nodes, and a job that has never started fails after 60 s. With one job, one member still suffices.
The rule for running attempts is that of 897b4eb: if the only node that reaches the broker happens to lead, the job starts and the others go into standby.
A standby still does not end with the job.

**Test.** `test_job_whose_broker_only_one_node_reaches_leaves_other_jobs_their_nodes` in `tests/integration/node_health/test_leader_without_broker.py`.
It was an expected failure before the fix.

**Second fix.** The majority rule now holds for every node, also in a running attempt, whenever some active job does not wait for the same server. If all jobs wait for it,
one success suffices, since no job loses by the move. A node in standby reads the log anyway, and returns once the job that needed the server is no longer active.

**Cost.** Beside other jobs, a job whose broker most nodes cannot reach waits instead of running on the rest. If two jobs need the broker and one ends, the node may return
and leave once more. Bug 345 later limited the majority rule to brokers that the node has never reached.

**Tests.** `test_job_whose_broker_only_the_leader_reaches_leaves_other_jobs_their_nodes` and `test_standby_ends_with_the_job_that_needs_the_broker` fail at commit 6cdd2df.
