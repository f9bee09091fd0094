# Bug 539: the successor of a finished job skips records after a log truncation

Found by the tester of edits, and with `scan.skip.truncations` by the tester of the remaining leads.

**How it showed.** A bounded job read 80 records. The broker lost the last 30 and got 70 new ones. The successor started at offset 80, so 30 new records were in no sink, and `verify` passed.
An entry of `scan.skip.truncations` did not help.

**Cause.** The successor inherited an offset without the leader epoch of the batch before it, by which a broker reports a truncation. And a first listing took the greater of its start and
the entry's offset, which is right only for a start that was resolved in the new log.

**Fix.** The inherited partition has that epoch (`KafkaPartition::continued_epoch`), so the successor fails as a resumed job does. The entry then starts the new log at its offset, unless
the predecessor has already read the log after that truncation. A successor at a boundary reads at the same positions before its admission, and is refused after a truncation.

Inheriting the predecessor's partition name, such as `events-0~2`, was the other option. Every later run would then have needed the entry, and a backfill would have listed other partitions.

**Cost.** Up to 16 more bytes in each inherited partition's descriptor.

**Test.** `test_a_successor_notices_a_truncation_below_the_end_of_its_predecessor` in `tests/integration/successors/test_successor_starts.py`.
