# Bug 287: a full store leaves a cluster without a leader, and no command names the cause

Found by the tester of the promises under faults.

## How it showed

Three nodes run two jobs, and another file takes the last free blocks of the directory store. No job fails. `lockstep status` waits
for 10 s and prints only "the cluster has no leader at the moment". The cause is only in the nodes' logs. Once there is room, the jobs
continue by themselves. If a large part fails while a log entry still fits, its job fails with the cause, as documented.
6cdd2df has the bug; 256570b was not tried.

## The promise

A full store fails the job with the cause (ST4, CK10, MO5).

## The cause

A failed append ends the term, and a new term needs an append. `Node::HandleStoreFailure` (`src/cluster/node.cpp`) only logs the failure,
so the 503 responses of `AskLeader` and `RedirectToLeader` cannot include it.

## The test

`tests/integration/stores/test_full_cluster_store.py`.

## The fix

A node keeps its last failure of the store until it enters a view. The API's 503, and so every command, and the status page name it. The probes
do not, because they need no token. A job cannot be reported as failed, since that state would itself need a log entry.
