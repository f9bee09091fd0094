# Bugs 508 and 611: delays that were no outage of the broker

The testers of the input and of the core under faults found 508, and a later tester of the core 611. In each case punctual records were raised into one tick, so a deduplication with a TTL lost rows.

**Invariant.** Only a period in which a node saw calls to the partition's leader fail or hang can delay a record, and only one with a producer's timestamp.

| Trigger | Rows | Cause | Fix |
|---|---|---|---|
| A consumer quota | 1,002 of 1,200 | The broker delays the next request, and `RecordStall` took that for an outage. | The fetch loop reads the response's throttle time, and sends nothing until it ends. |
| A node starts during an outage | 1 of 5 | Without an earlier response, `BrokerOutages` dated the outage back by 2 minutes. | It begins with the first call that failed, or with a response at most 1 s before that. |
| A node is cut off from a healthy broker (611) | 11 of 17 | A node cannot tell that from an outage. | A record with `LogAppendTime` is never moved by what a node observes. Its timestamp shows that the broker was up. |

The search for the same mistake found that a broker's outage also applied to the batches that another leader had taken meanwhile. It now applies only to those of the current leader epoch.

## Cost

With `LogAppendTime`, records that stalled replication kept unreadable follow their append times, as in a backfill. Live Flink reads them at once, and can keep a straggler among them that Lockstep drops.
With `CreateTime`, a node that is cut off still takes that for an outage, because producers may have held their records for as long ([bug 34](bug-034-late-readable-records.md)).

## Tests

`test_readable_times.py` has one for each trigger. Two attempts at the second passed without the fix: with one or two brokers, the job's attempt waits until the dead broker is fenced, and never calls it.
