# Bug 288: the marker topic ignores a change of `min.insync.replicas` under a running job

Found by the tester of upgrades and connectors. It is the rest of bug 122. Commit 6cdd2df has it, and 256570b has bug 122 itself.

**How it showed.** Five brokers have the default 1. An operator raises the output topic's value to 2 while the job runs. Over 30 s later,
two of the marker topic's three brokers stop, and rows are still committed. The third is lost together with the job's process, and an
unclean election follows. In both runs 100 of 300 rows were committed twice, with exit status 0. None is if the topic has the value 2 from
the start.

**Promise.** The marker topic's value is at least the output topic's (`docs/kafka.md`), and each row is committed once (KO1).

**Cause.** Only a claim compares the two values, and a job that runs without a restart makes no further one.

**Test.** `test_the_marker_topic_follows_a_change_of_the_required_replicas` in `tests/integration/completeness/test_sink_completeness.py`.
It fails without the fix.

**Fix.** A publisher repeats the comparison before a transaction, at most once a second. It asks the marker topic's leader, since an arbitrary
broker may hang.

**Cost.** Up to two more round trips for such a transaction, if the output topic has several replicas. A marker that was written before the change has only
the copies that it needed then, like its rows.
