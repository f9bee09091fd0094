# Bug 698: a job that started during an outage forgot it

**Found by** repeated runs of the test suite. `test_records_of_an_outage_take_effect_together_in_a_job_that_starts_during_it` dropped its straggler in 1 of 6.

**Cause.** The failed calls were the leader's listings. The attempt compiled its own plan, whose connections had a `BrokerOutages` of their own, without that outage. The test passed only if the job reconnected before the
producer, because `ProducerClock` then saw the delay.

**Fix.** The Kafka clients of a process that have [equal options](bug-734-outage-of-another-job.md) share one `BrokerOutages`. A node that made no call during the outage still reads the retries as a backlog ([bug 34](bug-034-late-readable-records.md)).

**Test.** That test has a second case, which pauses the job until the producer has written, and so always failed.
