# Bug 690: `reconcile --publish` writes a `fixed` upsert topic to another partition

**Found by** the tester of the connectors. All 20 keys kept a stale last message in partition 0.

**Cause.** The fix of bug 524 applied only to rows with partition keys. A command's unit has none, and took the partition of its shard index, which is a checksum.

**Fix.** Both paths ask `MessagePartitioner::has_one_partition`. That also covers the pending output of format 2, and costs nothing.

**Test.** `tests/integration/cutover/test_reconcile_fixed_partitioner.py`.
