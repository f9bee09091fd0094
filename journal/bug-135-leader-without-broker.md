# Bug 135: a node that alone cannot reach Kafka becomes the leader, and no job starts again

Found by the tester of the core.

## How it showed

One node cannot reach the broker, and goes into standby as documented. The leader is then replaced, as in a rolling
restart, and the node in standby wins the election. Two healthy nodes join it. The leader logs "job 'job' will restart"
every 10 s, and nothing is committed for as long as that one node lacks the broker. This showed in every run. If the node
can reach the broker, the same restart only delays the output.

## The promise

A node that alone cannot reach a broker goes into standby, and the jobs continue on the others (CL11). No operator is
needed after the failure of a node (CK11).

## The cause

`Node::BecomeLeader` (`src/cluster/node.cpp`) ends the standby. The new leader has no running plan, so
`JobCoordinator::PrepareAttempt` lists the partitions and claims the sinks from this node, fails, and retries without end.
`ConnectivityMonitor::HandleTick` (`src/cluster/health/connectivity_monitor.cpp`) watches only the plans of running
attempts, so it never has another node try the broker. By the code, the same holds if such a node leads after a restart
of the whole cluster, or when a job is submitted.

## The fix

`ConnectivityMonitor` also watches the plans through which the leader lists partitions and claims sinks. The coordinator
therefore compiles its plan in a step of its own, and keeps it when the listing fails. The request to probe a broker names
the manifest, so a member that runs no attempt compiles the job for the probe. If that member reaches the broker and the
leader still does not, the leader goes into standby and resigns. The monitor now draws one of the silent servers at random:
it always took the first, so a broker that was down for all nodes hid any other.

Resigning after repeated failures, without a probe, was rejected: an outage of one job's broker would restart all jobs again and again.

The cost is one more read of the manifest when a leader loads a job, and a compilation on some follower every 1.5 s while a job
cannot start for a silent broker. `status` lists a node that left for an immediate standby under the lost nodes, with the reason.

## The test

`tests/integration/node_health/test_leader_without_broker.py`.
It fails at commit 897b4eb.
