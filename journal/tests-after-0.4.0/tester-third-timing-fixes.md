# Third test of the fixes of timing

Commits 66c3514b, ffd0e1ee, 050dade7, 9a4bfc7f, e7f06aee, 994ff4f4, ba4dcb98 and 6f306dc2, on real Kafka and MinIO. Rows were judged by a live job without faults, or by counts that follow from the input.

## Finds

Each repeated, and passes under `--control`. In each regression, the binary before the changes and 0.4.0 pass.

| Bug | Regression of | What happens |
|---|---|---|
| 733 | 6f306dc2 | With an idle timeout and a TTL, one partition whose `CreateTime` is 3 s ahead or a day behind stalls the table: 0 of 120 rows. If all are ahead, the TTL never expires, and rows are lost. |
| 740 | 6f306dc2 | An empty topic's first record is raised to the present, which expires the other join input if both lag by 10 minutes: 0 of 20 matches, without a fault. |
| 734 | ba4dcb98 | Another job's TLS failures count as a broker outage: 2 of 11 rows. |
| 741 | 6f306dc2 | An empty partition holds queries that need no watermark: 0 of 50 rows after 25 s, with an idle timeout of 10 minutes. |
| 736 | 6f306dc2 | In watermark order, the idle tie raises the watermark 1 to 2 ms past every record, and drops a punctual one. |
| 735 | None; rest of 680 | A transaction of 0.3 s on a quiet partition during the wait for retries: 51 of 180 matches. |
| 742 | None; rest of 680 | A backlog derives no idleness before a partition's first record: 27 of 150 matches in a backfill. |

## What held

- Bug 680's join with three sparse partitions, with and without transactions: 17 of 18 jobs had 200 of 200 matches. They were live, killed (one node, two nodes, S3), paused for 20 s, upgraded from 0.4.0 at once or node by node, or backfills. The other is a lead below.
- A broker's pause and restart with retrying producers under derived idleness, with both timestamp types: 6 jobs (live, 7 kills, backfill) lost and repeated none of 631 records.
- Two random comparisons of 23 queries with idle timeouts: 9 jobs under 72 kills, pauses, leaves, stops, restores, edits and upgrades, one with transactions and added partitions. No crash or stall, and equal late counts. 18 queries were equal in all.
- A skip of expired offsets, then a kill and two broker restarts: no false truncation, and the expected 13 rows (1 run).
- Aborted transactions alone on a partition stall nothing (1 run). Unbounded `datagen` emits rows and survives a kill (1 run, checked only by `verify`).

## Changed tests

No assertion was removed or loosened.

| Test | Verdict |
|---|---|
| `idleness_timer_test` | As strict: exact values, each 1 s later, as the documented wait is. |
| `transaction_markers_test` | Wider. Only half of its logs now have `CreateTime`. |
| `test_datagen_source`, `test_wrong_node_clock`, `test_old_first_timestamp` | Stricter: the marks of 581, 664, 579 and 653 are gone. A new case of 653 is expected to fail. |
| `test_arrival_order` | Stricter: the old case stays, and one is added. |
| `test_failing_schedules`, 476 | Stricter, but it passes only with a right store clock. With all clocks behind, it is still expected to fail. |
| `test_failing_schedules`, 671 | The mark is gone. 6f306dc2 then changed the timing workload, so seed 7703086 may no longer reach the bug (not checked). |
| `simulation_clock_error_*` | As strict: the store has the nodes' error. |
| `simulated_topic`, `timing_workload` | The oracle is unchanged, and the topic follows the real reader. Only half of the jobs now cover idleness without derivation. The added TTL of a day expires nothing, so it cannot find 735 or 742. |
| `test_damaged_logs`, `log_divergence_test`, `test_partition_listing`, `test_idle_partitions` | Only additions. |

## Leads

- The deduplication by event time with a TTL of 4 s differed from the live job in 7 of the 9 compared jobs, by 4 to 18 missing rows of about 430, and by 85 in a backfill. Two of those runs had no transaction, added partition or upgrade, so 735 and 742 may not explain all of it.
- That backfill also differed by 1 or 2 rows in three queries over a union. The file join had none of 228 rows after both upgrades from 0.4.0, as before these changes.
- One rolling upgrade with transactions had 156 of 200 matches. Its timing fits 735, but 0.4.0 ran part of it.
- By reading: nodes that are over 1 s behind, and records without timestamps, reach 733. `IsUnwritable` has the exemption of 735. Another client's responses can hide a real outage from the shared record of 734.
- Not run: wrong clocks on nodes or the store, a failover among several brokers, transactions of over an hour, and a rollback with the new `idle` override.
