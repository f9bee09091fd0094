# Bug 83: under a quota or on a slow link, a Kafka sink rewrote the same rows forever

**Found by** the tester of the Kafka connector, with a producer quota, and again with a link of 100 KB/s.

**Symptom.** No row was committed, and the topic grew with aborted messages.

**Causes.** A transaction could end only between segments of 4 MiB, and sent up to 4 MiB at once, so it outlived its timeout. The throttle
time of a `Produce` response was ignored, so the next request timed out on the muted connection.

**Fix.** A progress marker has a byte position inside a segment, and the deadline is checked after each flush. `FlushSizeLimit` starts at
256 KiB, doubles while flushes are fast, and shrinks so that one takes an eighth of the timeout. The throttle time is waited for, and counts
as part of the flush. Shrinking only after a failure was rejected: a first request of 4 MiB already costs a minute of throttling at such a quota.

**Cost.** Four more round trips until a new publisher sends 4 MiB at once. A single message must still fit into the timeout.

**Test.** `test_sink_commits_over_a_slow_link` in `tests/integration/kafka_sources/test_kafka_progress.py`, which fails with 897b4eb.
Its limit of 20 s, for 8 s of transfer, left little margin on a busy machine and is now 60 s. The fix never exceeded 20 s, and 897b4eb does not finish in 120 s.
