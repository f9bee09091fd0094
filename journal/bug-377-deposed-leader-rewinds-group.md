# Bug 377: A deposed leader rewinds the consumer group

Found by the tester of the cluster's history. 256570b has it.

**Symptom.** The leader of two nodes is paused while it commits a checkpoint's offsets. The other node takes over and reads ten more records, and
`stop` succeeds. When the first node continues, it commits its old offsets. A successor at `group-offsets` that names the job then repeats the ten
records and exits with 0. No log and no status has a warning. If the paused node is killed instead, nothing is repeated.

**Promises.** CK8 and KS8. `docs/kafka.md`: `group-offsets` starts where the named predecessor stopped.

**Cause.** `OffsetCommitter` passes no ownership check to `ConsumerOffsets::CommitOffsets`. `PlanCommit` lets a job lower its own offsets, since the
metadata has no checkpoint id. By the code, such a commit also takes the group back from a successor that already runs.

**Fix.** Each OffsetCommit request directly follows a read of the log that confirms the attempt. A read that has taken over 1 s is repeated, since the node may have been paused during it.
Never lowering the job's own offset was rejected: the paused node has read the group before its pause, and a restored savepoint must lower it.

**Cost.** One more read of the store for each commit.

**Still open.** A request that is delayed after that check, by the network or by a pause just then, still rewinds the group if it arrives after the job's last commit. Kafka fences a commit only
for a member of the group or a transactional producer. Joining would block Flink's commits, and a transactional id needs a permission that a source lacks. The case with a delayed request is expected to fail.

**Test.** `test_a_deposed_leader_does_not_rewind_the_group` in `tests/integration/consumer_groups/test_last_offset_commit.py`. In the fixed case, its proxy only selects the time of the signal.

[Handing jobs over through the store](handover-through-the-store.md) has made successors independent of the group.

## Still open for other consumers

The tester of the remaining leads delayed one commit of a killed leader until another consumer had taken over the group and committed 150. The group then had offset 10.
Both fences of Kafka were tried against a real broker, with librdkafka and a proxy that held the request:

| Fence | Result |
|---|---|
| TxnOffsetCommit under a transactional id of the job | It fences: the held request failed, and the group kept 150. But it overwrote the offset of a group with a live member, 150 by 10, which Kafka refuses for a plain commit. And a transaction that was left open kept other consumers from fetching their offsets for 17 s, with a timeout of 10 s. It also needs a transaction log and a permission that a source lacks. |
| Joining the group, and committing with its generation | While a member exists, a commit without one fails with UNKNOWN_MEMBER_ID. That is how Flink commits, so a killed leader would block it for a session timeout. |

Either would trade a rare rewind for other harm to the same consumers, so neither was built into the product. A transaction with a check for members before it remains possible, as an option for brokers
that permit it. `test_a_delayed_commit_does_not_overwrite_another_consumer` is expected to fail.
