# Bug 164: a node that alone loses one of several S3 servers stops all commits

Found by the tester of the core.

## How it showed

Three nodes use two S3 servers, and one node loses the second server, which holds the parts. Nothing is committed in the
next 60 s, and the node stays a member. This showed in both runs of each case. Without the fault the commits continue.

| Node | Its requests | What happens |
|---|---|---|
| The leader | Lose their connection | It logs "job 'job' will restart: the store is unavailable" every 20 s, and never gives up leading. |
| A follower | Get no response | Nothing is logged. By the code, it is excluded after 48 attempts of 10 s each. |

## The promise

A node that loses the store is excluded or gives up leading within about 3.5 s (CL10), and commits resume within 10 s of
any single failure of a node (CK11).

## The cause

Both checks of the store use only `log/`, which `ShardedStore` keeps on the first server: `StoreProbe::HandleTick`
(`src/cluster/health/store_probe.cpp`) lists it, and `LogWriter::IsStalled` watches its appends. A part's upload has
no deadline but its retries. If it fails on the leader, `Leader::HandleReport` (`src/cluster/leader.cpp`) only restarts
the job on the same nodes, because it excludes a node only if `node_index` is above 0.

## The fix

`StoreMonitor` records when each server of a sharded store last answered, and is a `ServerMonitor` like a table's Kafka client.
After 2 s of silence `ConnectivityMonitor` has another member probe that server. If it succeeds, and this node gets no response
to any request in 2 s more, this node goes into standby, and a leader resigns.

Extending `StoreProbe` to all servers was rejected: it would send requests to loaded servers every second, and an outage of a
server would exclude every follower. The monitor sends nothing while the servers answer, so the loss is noticed at the next checkpoint.

## The test

`tests/integration/node_health/test_lost_s3_server.py`.
It fails at commit 897b4eb.
