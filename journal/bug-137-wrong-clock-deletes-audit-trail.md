# Bug 137: a node whose clock is over 30 days ahead deletes the audit trail

Found by the tester of the core.

## How it showed

A job on a directory store has dropped 100 late records, and `audit --records` lists them. Its node is replaced by one
whose wall clock is a year ahead. Two seconds later `audit --records` lists none, although they are only seconds old.
Nothing is logged, and the entries cannot be recovered. This showed in every run. With a correct clock all 100 remain.

## The promise

A node's wrong clock has no effect until S3 rejects its requests (CL10). No failure loses an entry of the audit trail
(VA9), and the entries are kept for 30 days (`docs/audit.md`).

## The cause

The first collection of every attempt calls `DeleteExpiredAudit` (`src/checkpoint/audit_trail.cpp`) for each shard that
the node owns, with that node's own wall time (`PartCollector::Collect`). So one such node needs to be a member for only
one checkpoint. By the code, `AttemptCoordinator::RecordPositions` deletes the positions for `verify --from` in the same
way if the node leads.

## The fix

Both kinds of entry expire by the job's running time. `FindExpiredCheckpointId` adds up the steps between the times of the recorded
positions, which are a minute apart, and leaves out each step of over two hours in either direction. A clock that is wrong by more adds
nothing, and the two hours are added to the retention for one that is wrong by less. The format is unchanged.

The modification times of the store's files were rejected, because a local directory has the same wrong clock. Counting the recorded
positions was rejected, because their distance depends on the checkpoint interval.

## The cost

Time in which the job is stopped no longer counts, and nothing expires with a checkpoint interval above two hours. A node that has
a segment older than 30 days lists the positions, about 44 requests, in every 256th collection.

## The test

`test_node_with_a_wrong_clock_keeps_the_audit_trail` in `tests/integration/cluster/test_wrong_node_clock.py`.
It fails at 897b4eb. `AuditRecordsAreReadOnceUntilTheyExpire` in `tests/cluster/checkpoint_store_test.cpp` covers the positions and the expiry.
