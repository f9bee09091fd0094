# Bug 671: a partition became idle before the retries after an outage were readable

**Found by** `simulate --kind timing`. Seed 7703086 gave a TUMBLE over one table 164 rows, and the reference without overrides 165.

**Trace.** The table had an idle timeout of 500 ms and an append delay of 8 s. An outage lasted from 56.5 to 59.5 s, so idleness waited until 65.6 s. The producer's retries were appended at 63.0 s, and became
readable at 70.7 s, within the append delay. The partition became idle in between, at the open step of 56.4 s, and the other partition's watermark passed the retries.

**Cause.** The wait after an outage ended when the last retry could have been appended, not when it could have been read. The model was right.

**Fix.** `IdlenessTimer::ComputeRetryWait` adds the append delay to each such wait, also to the one that a checkpoint saves. `LeaderMonitor`, which carries an outage between attempts, had the same mistake, and so had its model in the simulator.

**Cost.** After an outage or a restart, a quiet partition holds the watermark one append delay longer, 1 s by default. A wait that the monitor passes on can have that delay twice.

It was not reproduced on Kafka, where a record that awaits replication counts as unread, so that only a delay before the broker remains.

**Tests.** `IdlenessTimerTest.WaitsUntilTheLastRetryIsReadable`, and the seed in `test_an_idle_partition_loses_no_punctual_record`. The simulator's verbose log now has the topics' records and outages.
