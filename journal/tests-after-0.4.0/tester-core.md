# Tester of the core, commit 042f7911

## Finds

| Bug | What happens |
|---|---|
| 611 | A node that loses one healthy broker for a few seconds merges that time's records into one step. Rows are lost and wrong, with default settings. |
| 617 | In watermark order, a crash after a pause of the topic's traffic changes the rows. Low priority: the manual admits overrides at a jump. |

## Histories

All used `history_record.py` and `history_check.py`, with added faults for new partitions and replica reassignment.

| Run | Size | Result |
|---|---|---|
| 4 nodes at 16 MiB; cut brokers, added input and output partitions, elections, kills, pauses, leaves, stops | 396,536 rows, 41 faults | No wrong row. The checker's K16 report came from its fixed partition count. |
| 6 nodes at 16 MiB; forced load balancing (shared cores, a slow node), joins, leaves, kills, savepoints | 354,462 rows, 12 faults | No violation. I did not count the moves of work. |
| 17 nodes at 16 MiB; transactional input, isolated nodes, cut links, store pauses | 187,134 rows, 17 faults | No wrong row. Seven raises of about 1 s, for records acknowledged after 724 to 800 ms; probably slow commits, untraced. |
| 3 nodes; replica reassignment with kills, pauses, leaves and stops | 311,609 rows, 20 faults | No violation |
| 2 nodes; replica reassignment with an idle timeout | 180,390 rows, 9 faults | No wrong row. See lead 1. |
| 3 nodes; watermark order, an idle timeout, node and broker faults, added partitions | 303,840 rows, 20 faults | No punctual record was late. The checker models append order, so its reports on stragglers and intermediate totals decide nothing. See lead 2. |
| `request_history.py` | 3,520 replies, 15 faults | No violation |

## Other checks that held

- **A live job under faults against one without** (8 queries, about 12,000 records with stragglers). Rows were equal for cuts and resets of 2.5 to 8 s on three nodes,
  a cut from a broker that leads no partition, repeated short pauses, cut links, and 25% packet loss on three nodes.
  In watermark order with fixed partitions and no deferred jump they were equal for kills, stops, pauses and rescaling.
- **Idle partitions in watermark order** while their node is cut off or paused for 0.8 to 2 s: no punctual record was late in about 90 faults.
- **The fuzzers' jobs at 60,000 to 500,000 rows**, with hot keys, 1 to 9 nodes, 2 to 1,000 MiB and up to 8 kills or stops: 78 jobs equal the reference.
  Five more hit my timeout or my file size limit and were not compared.
- **Temporal joins with Debezium deletions**, late versions, spilling, rescaling and 12 kills: 7 jobs equal the reference (one after a timeout and a further resume).
- **Completeness markers of file sinks** for chains and regular joins under kills and spilling: 338 jobs.
- **Read without a find:** deduplication, joins, updating operators, slices, sessions, Top-N, runs, spilling, chains, exchange codecs, publishing, garbage collection,
  elections, load balancing, placement, and the zero value of NULL elements.

## Leads

1. During a replica reassignment, a record that was acknowledged after 165 ms got a `raise_clock` of 1,321 ms in both jobs (E17; seen once).
   A slow lookup of the new leader may count as an outage, as in bug 611.
2. In watermark order with an idle timeout, a job left its last 2 records unprocessed for over 40 s after all traffic ended. Probably `ChooseIdleWatermark`
   does not resolve ties when all partitions are idle. A running total or a regular join then lacks those rows until the next record.
3. In watermark order with added partitions, kills, stops and a cut changed rows of a join and a deduplication with a TTL (once, 125 of 2,427).
   That run had 15 deferrals, so it may be bug 617.
4. A chain of sessions and joins with 9 MB of state at 128 MiB had 90 MB of state, a spill file of 235 MiB and a store of 176 MB at 8 MiB (M6).
   It was not run with enough input to spill at 128 MiB.
5. With `CreateTime`, `BrokerOutages` remembers an outage that only one node saw. A node that rejoins could raise records that it reads again. No run showed it.
6. Not run: updating queries with a TTL under spilling and rescaling, state above 64 MiB (preload), and wrong clocks.
