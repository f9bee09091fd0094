# Tester of the core, commit d76abf47

## Finds

Each repeated, has a passing control, and was run once on 0.4.0. All use `LogAppendTime`.

| Bug | What happens | In 0.4.0 |
|---|---|---|
| 680 | With an idle timeout, a crash or stop makes an idle partition hold the watermark while the TTL clock runs. A join over window results has 39 to 45 of 200 rows, and a deduplication 30 of 70. The wait for producers' retries does the same after a crash of 5 s: 22 of 200. | The join's first case is a **regression** of 505's fix. The wait: yes. |
| 678 | An added partition is listed before a checkpoint only if a watermark rose. A join of tables without a WATERMARK has 200 of 220 rows without any fault, and 205 of 350 after a resume during an outage. | Yes |
| 694 | A partition that is added while the job is down holds the watermark of the whole backlog: 52 to 60 of 200 join rows. | Yes |
| 681 | A single node whose clock is behind ignores append times. After a crash, a deduplication has 159 of 300 rows. | Yes |
| 697 | On a node whose clock is ahead, overlapping transactions raise punctual records: 42 to 59 of about 250 rows differ. | Yes |
| 695 | In watermark order, the last records stay unprocessed although all partitions are idle: 21 of 30 rows. | Yes |

680 and 694 share a mechanism: timing decides how long the watermark is held, and the TTL clock does not wait with it.

## What held

**A live job without faults against jobs under faults**, on one log. The job has 23 queries, 3 of them updating, over 6 topics and a file, with a bounded table, stragglers,
JSON arrays, tombstones and malformed records. No comparison uses overrides.

| Input | Faults | Result |
|---|---|---|
| Three interleaved transactional producers with aborts; steps of 3 offsets | 43 kills, leaves, pauses and stops in 5 jobs at 8 to 512 MiB, one of them a backlog | Equal |
| Such producers with `CreateTime` | 44 in 5 jobs | Equal |
| Three brokers, with and without transactions | 9 pauses of brokers, 44 kills in 4 jobs | Equal |
| Default settings; also ticks of 1 s, an append delay of 3 s and transactions | 12 restores from savepoints after `delete`, and 13 edits (7 refused), each followed by a kill | Equal |
| Upgrades from 0.4.0 by a kill and by a stop | Further kills, 2 jobs | Equal, except the file join that bug 511 had emptied |
| Three threads on each of two nodes | 7 kills | Equal |
| An idle timeout, added partitions, ticks of 50 ms | 46 in 5 jobs | Bug 680. The backlog also had 6 other DOUBLE sums, probably from its other partition indexes. |

**State**

| Run | Size | Result |
|---|---|---|
| TTLs, joins, sessions and updating queries on 1 to 3 nodes, at 128 and 1,500 MiB, against a run without faults | 3 and 6 million events, up to 1.2 GB of state, 20 faults | Equal |
| The same at 24 MiB | 2.25 million events, 14 faults | Not compared: it exceeded my timeout of 330 s |
| Chains with TTLs, hot keys, and files with watermarks beside topics, at 16 and 24 MiB, against the reference | 15 queries, 2.3 million rows, 48 faults | Equal |
| A sparse backlog of about 100,000 ticks with gaps of 2 days, on 2 and 3 nodes, against the reference | 20 queries, 814,445 rows, 6 kills | Equal |
| A new partition of an idle table below a window join | 3 additions | No record lost |

**Histories** (`history_record.py`, `history_check.py`, `request_history.py`), with Kafka and MinIO

| Run | Size | Result |
|---|---|---|
| 3 nodes at 32 MiB, an idle timeout, transactions; faults of nodes, brokers, the controller and the store | 406,714 rows, 27 faults | No violation |
| 5 nodes at 16 MiB, checkpoints every 300 ms; cut links, packet loss, fenced brokers, kills of all brokers and of the store | 400,130 rows, 19 faults | No violation |
| Submit, stop, delete and status requests | 3,401 replies, 15 faults | No violation |

## Leads

These come from reading, and were not run.

1. A partition at an open transaction counts as caught up without a check of its log end. If replication stalls between the last record and the marker, other tables pass it and can expire state; without a transaction they wait.
2. An election (5 s), a failover (2 minutes) or a node's lost connection also makes an idle partition active, so each should cause bug 680 without a restart.
3. The periodic discovery stops at the first table that it cannot list. An unreachable table may then prolong bug 678 for the others.
4. A GROUP BY with a TTL over window results should have bugs 680 and 694, and any operator with a TTL bug 678.
5. Not run: wrong clocks of brokers, transactions of over an hour, bug 671 on Kafka, and PostgreSQL sinks.
