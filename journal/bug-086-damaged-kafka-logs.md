# Bug 86, Kafka: a corrupt batch header or a truncated log left a job that could not resume

**Found by** the tester of the Kafka connector.

**Symptom.** A flipped bit in a batch's length hung the job silently. One in its last offset delta or version failed it, with or without a skip entry.
After a broker had lost records that the job had read, no option let it continue.

**Cause.** The prefetch trusted headers before the checksum was verified, and knew nothing of skips. It took an incomplete first batch for a fetch limit,
and CORRUPT_MESSAGE for a transient error. A position cannot decrease, so the offsets of a rewritten log were out of reach.

**Fix.** Each header fault stops the prefetch at its batch. The reader consumes the earlier batches, and then skips the listed offsets or fails with the
remedy. A header that disagrees with its record count or with the next batch has its checksum verified before the position moves.
`scan.skip.truncations` ends a partition at the given offset, and adds the log from there on as a new partition.

**A failed attempt.** Counting incomplete first batches, as the report suggests, left the hang. Kafka cannot look up a batch whose length exceeds its segment, and
sends nothing. If a later segment exists, it sends that, so the job skipped the rest of the segment silently. `HiddenBatchDetector` now fetches the previous offset after an
unannounced gap or 5 s of empty responses, and finds the hidden header behind that batch. At the start of a segment, it fetches the last omitted offset instead.
The same lookup hides the batches up to the next index entry, so a skip
takes effect only if the broker serves the offset after it, and the remedy names such a range.

**Rejected.** Failing on empty responses alone, which a topic with a compacted end can give too. Accepting a truncation through `scan.skip.records`. The job would lose the new records between the truncation and its position.

**Cost.** Batches of a compacted topic can have their checksum computed twice. The range in the remedy is an estimate, since the header is damaged. The
broker knows the offset of a truncation only if the leader epoch changed; otherwise the operator must take it from the broker's log.
A gap at the start of a response can cost four more fetches.

**Tests.** `test_damaged_logs.py`, and the case `length` of `test_corrupt_batch_fails_the_job`. They fail with commit 897b4eb.

## Small segments

If the corrupt batch starts a segment that has no later index entry, which by default means one of under 4 KiB, no fetch shows any of its batches.
The job continued at the next segment, or waited for more records.

**Fix.** Only compaction leaves offsets without a batch. When no probe finds the omitted offsets, the reader asks for the topic's `cleanup.policy`.
If that is `delete`, they count as a corrupt batch, with the usual remedy.

**Cost.** One DescribeConfigs request for each compacted topic, node and attempt. A topic that is no longer compacted fails the job until
`scan.skip.offset-gaps` is set, since Kafka keeps no history of its settings.

**Not detectable in a compacted topic.** Take one log whose small segment starts with a corrupt length, and one in which the cleaner has emptied that
segment. The broker finds no batch in either, so every fetch gets the same answer, and the second must not fail. The same holds without the permission to
read the policy. With remote storage, an empty answer may be a read that has timed out, so those topics are not checked either.

## A bounded table after a truncation

`scan.skip.truncations` was refused there, because a bounded table gains no partition after its first checkpoint. The entry now ends the partition
where the job has stopped, as `scan.skip.deleted-topics` does for a recreated topic: the records that the table's bounds selected are gone. A new job with
the entry lists the successor from its start, and so reads the whole log.

**Tests.** The two tests of small segments and `test_bounded_job_ends_with_its_windows_after_a_truncation` fail with 6cdd2df.
The case `compact` of the first shows what remains, and is expected to fail.
