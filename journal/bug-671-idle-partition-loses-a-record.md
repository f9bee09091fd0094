# Bug 671: a punctual record is lost in a simulated schedule (open)

**Found by** `simulate --kind timing`, in a run from seed 7700000. Seed 7703086 gives a TUMBLE over one table 164 rows, and the reference without overrides 165.

**What is known.** The table has an idle timeout of 500 ms, an append delay of 8 s and two outages. The job's last attempt started at 55.1 s. Partition 0 was idle from 56.4 s to 59.8 s, and the
differing window has an event time of 56.3 s. A guess: the partition became idle just as an outage began, and its producer's retry was then late. Whether the engine or the model is wrong has not been traced,
and it has not been tried on Kafka.

**Test.** `test_an_idle_partition_loses_no_punctual_record` is expected to fail.
