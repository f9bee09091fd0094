# Bug 322: two kinds of trial still make a job's successor skip records

Found by the tester of the fixes to the Kafka connector. It is the rest of bug 36, which 256570b and 6cdd2df have for every trial.

| Trial | Effect | Control |
|---|---|---|
| It starts at a stopped job's group offsets, and reads one more topic. | The successor names the stopped job, as the error advises. It exits with 0 and lacks the added topic's records that the trial read. A warning then advises naming the trial. | Without the trial it has them. |
| It restores the job's savepoint and moves every sink but a `print` or `blackhole` one, which has no location. | The group moves, and the successor skips the trial's records. | Without that sink, the successor is asked for its predecessor. |

**Promise.** `group-offsets` starts where the named predecessor stopped, and a trial does not move the group (`docs/kafka.md`).

**Cause.** Ownership is decided for each topic, so the trial owns a topic without offsets, and `FetchCommittedOffsets` takes the offset of an owner that is not the named
predecessor. `IsRestoredIntoNewSinks` requires every sink to be new, also one that stores nothing.

**Tests.** The first two of `tests/integration/test_consumer_group_trials.py`.
