# Bug 106: recovery can exceed 10 s

Collected from the project's own records of fault runs. Two defects are fixed, and the rest is open.

## A busy broker puts healthy nodes into standby

**How it showed.** `bench.run_fault_job` ran Vireo on 24 nodes at 10,000 events per second, on one machine with 32 cores and a load average of about 100. No fault concerned the
broker, yet nodes logged "it alone cannot reach" it 29 times in about two minutes. The job rolled back again and again, and the cluster shrank to 3 nodes.

**Cause.** As in bug 302: one fast connection of a peer and one slow connection of the node counted as proof. Each rollback opens more connections, which slows the broker further.

**Fix.** The peer must connect eight times in a row, and the node must fail with eight concurrent connections. The same run, at a load average of about 80, had no standby.
A probe costs up to 16 connections instead of 2.

**Failed attempt.** Also requiring that the server is still silent, as for S3, kept a leader from ever leaving: `FindMonitor` returns the attempt's monitor, but the silent one belongs to the leader's own plan.

**Test.** `test_broker_with_random_latency_for_all_nodes_puts_none_into_standby` in `tests/integration/kafka_sources/test_kafka_connectivity.py` fails without the fix.

## Each unreachable table adds 10 s to a start

`UpdatePartitions` listed the tables one after another, so the documented 10 s held for one table only. The listings that a start can do without now run concurrently.
`test_listing_timeouts_of_silent_tables_overlap` in `tests/integration/kafka_sources/test_kafka_progress.py` fails at commit 6cdd2df.

## The run on 24 nodes after both fixes

Seconds from the fault, once each, with seed 528844283. The rows were not compared with the reference: in the first run the checker's recorder fell behind and gave up.

| Fault | Until a checkpoint | Until new rows | Longest gap in the output |
|---|---|---|---|
| None | | | 9.9 |
| A follower is killed | 6.2 | 8.6 | 17.3 |
| The leader is killed | 1.8 | 3.1 | 5.4 |
| The leader is paused | 3.8 | 6.2 | 5.9 |
| A follower is paused | 3.2 | 3.8 | 4.7 |
| The leader is restarted | 1.2 | 1.9 | 4.7 |

## Open

- A silent table still delays a start by 10 s, and its job's other queries by 3 s more (`test_silent_table_does_not_delay_the_recovery_of_another_query`). A shorter wait would skip the listing's validation whenever a broker is slow.
- 2 s after the follower was killed, four healthy nodes were excluded too, for 9 s. They may have been its children in the control tree; this was not traced.
- A cold start of 400 simulated nodes has 49, 65, 80 and 81 links on one node in four seeds. The bound is 80.
- A broker's failure and peak load were not rerun.
