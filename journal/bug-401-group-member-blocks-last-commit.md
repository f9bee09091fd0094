# Bug 401: a successor repeats records after a consumer has joined the group

Found by the tester of the last leads. It is open.

**How it showed.** A consumer joined a running job's group and committed nothing. The job read 10 more records. `stop` exited with 0, and neither it nor a later `status`
showed a warning; only the node's log did. A successor that named the job as its predecessor repeated those 10 records. Without the consumer it repeated none.

**Cause.** The job commits nothing to a group with members, and the stop does not report that. The group keeps the job's earlier offsets with its id,
so the successor takes them for the job's last ones.

**Test.** `tests/integration/consumer_groups/test_refused_offset_commit.py`.

**Closed** by [handing jobs over through the store](handover-through-the-store.md), which removed the mechanism above.
