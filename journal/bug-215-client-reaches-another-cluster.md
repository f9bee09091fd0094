# Bug 215: a client with `--store` acts on the cluster of another store

Found by the tester of the control plane.

## How it showed

The leader of the store `old` is killed. A node of a new store starts with the same `--api` address, as after a move by
savepoint. `lockstep stop job --store old` prints "Job 'job' has stopped", exits with 0, and has stopped the job of the
new store. With another port it leaves that job running. 256570b and 897b4eb have the bug too.

## The promise

The store identifies the cluster (`docs/operations.md`), and stopping a job does not pause another one (CL7).

## The cause

`FindLeaderUrl` (`src/server/api_client.cpp`) takes the URL from the store's last log entry. No request names the store
or the node that the client expects, so any node on that address answers. `submit` and `status` use the same function.

## The fix

A client that found the leader in the store sends its node id in `Lockstep-Node-Id`, and any other node answers 503. Such a client
follows no redirect, and reads the store again instead.

## The test

`test_stop_does_not_affect_the_cluster_of_another_store` in `tests/integration/commands/test_operator_commands.py`.
Its first case is the control.
