# Bug 263: a node whose uploads fail while its requests to the log succeed stops all commits

Found by the tester of the cluster's fixes. It is the rest of bug 164, with a single S3 server. Commit 897b4eb has it too; 256570b was not run.

**How it showed.** A proxy between one of three nodes and S3 forwarded every request but the PUTs of parts. That models a link that loses only large requests, as with a wrong MTU.
If they hung, on a follower or the leader, commits stopped for the whole run of 50 s, and no node logged a warning. If the leader's connections broke, it restarted the job
on the same nodes every 23 s. If all requests of the follower hung, it was excluded, and commits resumed after 4 s.

**Promise.** After any single failure of a node, commits resume within 10 s, and no operator is needed (CK11).

**Cause.** `StoreProbe` only lists the log, and `LogWriter::IsStalled` watches only its small appends. An upload has no deadline but its retries, 48 of 10 s each by the code.
`Leader::HandleReport` never acts on the leader's own `STORE_UNAVAILABLE`.

**First fix.** 15 s after half of the nodes have saved their parts of a checkpoint, the leader has the nodes check their uploads every second. A node goes into standby, be it the
leader, if one of its uploads has run for 15 s plus 1 s for each MiB in progress. The first condition keeps an outage of the store and its end from moving anything. The second spares a node that only
has a large part. 15 s exceed the S3 client's timeout, so one lost request is retried first. A probe upload was rejected, since nothing says which sizes or keys fail.

**Cost.** The node returns after 20 s, doubling up to 20 minutes, and each return with the fault stalls commits again. If one of several S3 servers hangs only on writes, for
all nodes, those whose parts it would hold go into standby.

Bug 336 later narrowed the first condition to all nodes but one, of which one has uploaded data.

That left commits stopped for 16 s, and for good if several nodes had the fault, if no other node uploaded data for the job, or if only the leader's manifests failed.

**Fix.** The trial uploads of bug 336 need no other node's part, and cover manifests. They have the stalled upload's size and key prefix, which answers the objection to a probe.
Their evidence does not depend on the client's retry, so a node leaves after about 5 s. It returns once its trials have succeeded for 20 s, or after 10 minutes.

**Not covered.** A node whose uploads are slow but end within those 5 s keeps its work. Commits continue at that pace.

**Tests.** `tests/integration/node_health/test_failed_uploads.py`, and `test_job_continues_after_the_uploads_of_its_only_node_with_data_stall` in `test_missed_standby.py`.
