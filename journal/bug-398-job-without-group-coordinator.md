# Bug 398: a bounded job never ends on a broker without a group coordinator

Found by the tester of the fixes to offset commits. It is a regression of the fix of bug 378; 256570b ends the job with a warning.

**How it showed.** A single broker with `offsets.topic.replication.factor=3` cannot create `__consumer_offsets`, and a bounded job with a group id never ended. A stop that only
waited for the commit reported unpublished output.

**Cause.** The broker answers COORDINATOR_NOT_AVAILABLE, as in an outage, so the commit was retried indefinitely.

**Fix.** The commit counts as refused if it fails twice in a row, for 3 s each, and the brokers report after both failures that the topic does not exist. No successor can find outdated offsets then.
A timeout was rejected, since it would reopen bug 378. A stop that times out with only the commit pending says so.

**Cost.** Such a job ends about 6 s later than one without a group. With ACLs that deny Describe on that topic, it still waits.

**Tests.** `test_a_bounded_job_ends_if_the_broker_cannot_create_the_offsets_topic` and `test_a_stop_that_times_out_names_the_pending_commit` in `tests/integration/consumer_groups/test_last_offset_commit.py`.
The open case with ACLs is in `tests/integration/consumer_groups/test_refused_offset_commit.py`.

**Closed** by [handing jobs over through the store](handover-through-the-store.md), which removed the mechanism above.
