# Bug 336: uploads that fail for all nodes put healthy nodes into standby

Found by the tester of the cluster's fixes. It is a regression of the fix of bug 263. Commit 6cdd2df does not have it; 256570b was not run.

**How it showed.** Four nodes shared one S3 proxy, which let 30% of the PUTs of parts hang. After 120 s one member was left, and the job had rolled back
6 times. With 6cdd2df all four remained, without a rollback. If all those PUTs hang or get a 503, a stateless job with one partition loses a node about every 15 s, until two are left.

**Promise.** Standby is for a fault of one node, and a store that is down only delays commits (CK18; `docs/operations.md`, Failures).

**Cause.** `AttemptCoordinator::HandlePart` takes the parts of half of the nodes as proof that the store works. That count includes nodes that had
nothing to upload, and nodes whose upload succeeded by chance.

**Test.** `test_uploads_that_hang_for_all_nodes_put_none_into_standby` in `tests/integration/test_fault_attribution.py`.
