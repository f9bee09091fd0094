# Bug 336: uploads that fail for all nodes put healthy nodes into standby

Found by the tester of the cluster's fixes. It is a regression of the fix of bug 263. Commit 6cdd2df does not have it; 256570b was not run.

**How it showed.** Four nodes shared one S3 proxy, which let 30% of the PUTs of parts hang. After 120 s one member was left, and the job had rolled back
6 times. With 6cdd2df all four remained, without a rollback. If all those PUTs hang or get a 503, a stateless job with one partition loses a node about every 15 s, until two are left.

**Promise.** Standby is for a fault of one node, and a store that is down only delays commits (CK18; `docs/operations.md`, Failures).

**Cause.** `AttemptCoordinator::HandlePart` takes the parts of half of the nodes as proof that the store works. That count includes nodes that had
nothing to upload, and nodes whose upload succeeded by chance.

**Fix, in part.** The check starts only when a single node's part is missing, and another node has uploaded data for that checkpoint. If another node's part took
9 s or more in this attempt's last 10 minutes, the store counts as unreliable, and the delay is 90 s instead of 15 s.

**Cost.** As at 6cdd2df, nothing moves if the faulty node is the only one with data, or if two nodes have the fault. A job whose parts always take 9 s waits for 90 s.

**Open.** If one node's upload hangs twice in a row before any other node's has, the leader cannot distinguish that from a fault of the node. Each new attempt starts without
that history, so random hangs can still move several nodes in turn. The check was kept, since those nodes return by themselves, whereas without it one faulty node stops all commits indefinitely.
Trial uploads by the other nodes would give better evidence; they were not tried.

**Test.** `test_uploads_that_hang_by_chance_put_no_node_into_standby`, whose second case is still marked. Its first case failed before the fix, as did
`test_uploads_that_hang_for_all_nodes_put_none_into_standby` in `tests/integration/test_fault_attribution.py`.
