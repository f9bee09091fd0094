# Bug 336: uploads that fail for all nodes put healthy nodes into standby

Found by the tester of the cluster's fixes. It is a regression of the fix of bug 263. Commit 6cdd2df does not have it; 256570b was not run.

**How it showed.** Four nodes shared one S3 proxy, which let 30% of the PUTs of parts hang. After 120 s one member was left, and the job had rolled back
6 times. With 6cdd2df all four remained, without a rollback. If all those PUTs hang or get a 503, a stateless job with one partition loses a node about every 15 s, until two are left.

**Promise.** Standby is for a fault of one node, and a store that is down only delays commits (CK18; `docs/operations.md`, Failures).

**Cause.** `AttemptCoordinator::HandlePart` takes the parts of half of the nodes as proof that the store works. That count includes nodes that had
nothing to upload, and nodes whose upload succeeded by chance.

**First fix.** The check started only when a single node's part was missing and another node had uploaded data, and waited for 90 s after a late part of another node. One upload that hung twice in a row
still moved its node, and a faulty node stayed if it was the only one with data. The checkpoint's own uploads are too few to tell chance from a fault.

**Fix.** `UploadProber` replaces the leader's check. A node with a stalled upload asks a random member for 8 consecutive trial uploads with that size and key prefix, and so on the same server. If all succeed
within the timeout, it starts 8 of its own, and goes into standby if none succeeds in twice that time and the upload still stalls. If uploads hang independently with probability p, one round has that
outcome with probability (p(1-p))^8, at most 1 in 65,536. The timeout is a quarter of the upload's age, from 1 to 30 s.

**Cost.** While an upload stalls, a peer writes and deletes up to 8 objects of its size each second. A peer with a stalled upload of its own makes no trial. Trials that hang block up to 10 threads of a node.

**Tests.** `test_uploads_that_hang_by_chance_put_no_node_into_standby` and `test_uploads_that_hang_for_all_nodes_put_none_into_standby` in `tests/integration/node_health/test_fault_attribution.py`.
