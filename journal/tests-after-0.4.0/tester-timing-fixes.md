# Tester of the timing fixes, commit 7994ac54

## Finds

Release 0.4.0 has all four. None is a regression.

| Bug | What happens | Remainder of |
|---|---|---|
| 634 | A transaction of at most 1 s takes effect at another time after a crash, also with `LogAppendTime`. With `max-append-delay` = 200 ms, 773 of 1,223 rows differ; with the default, 2 of 1,197. | 507 |
| 653 | In a live job, one old timestamp in a topic's first record expires a joined file: 0 of 100 rows. | 511 |
| 654 | One fast clock of three decides once another node has left: 15 punctual records are lost in 10 restarts. | 509 |
| 658 | Tables that are idle during the upgrade do not get `follow_idle_tables`, so a join drops their due windows. | 85 |

## What held

| Run | Size | Result |
|---|---|---|
| Kafka to Kafka with `history_record.py`, 3 nodes, `LogAppendTime`, an idle timeout of 2 s; kills, pauses, stops and cuts of nodes; kills, pauses and restarts of brokers | 264,507 rows, 20 faults | No violation |
| The same without an idle timeout, with transactions of up to 3 s | 239,411 rows, 18 faults | No violation |
| `compare_runs.py` with stragglers and transactions: kills, pauses, stops, 64 MiB, 3 nodes, backfill, replay | 29,614 records, 8 jobs | Equal to the live job |
| `compare_runs.py` with an idle timeout and new partitions: kills, pauses, stops, 3 nodes, a quota, backfill, replay | 15,205 records, 8 jobs | Equal to the live job |
| Three interleaved transactional producers with aborts and records of 6 KB: 32 MiB, kills on 2 nodes, stops | 36,341 records, 4 jobs | Equal to the live job |
| Stalls: empty, idle, bounded and growing tables; open, aborted and interleaved transactions; future, old and constant timestamps; long ticks; stateless copies; each with a kill | 24 jobs | No stall |
| Edits around operators with a TTL: added, removed and shared queries, HAVING, and an upgrade from 0.4.0 | 19 accepted edits and resumes | Every kept query equals an unedited job. Added deduplications that start empty differ by one row. |
| Added and removed idle timeouts and HAVING, with lagging tables, 15 forms of query, and upgrades (625, 626) | 15 sequences, run twice | No difference from an edit, except one announced gap. One order-sensitive form in each run differs from a backlog without any edit too; the input was loaded out of timestamp order. |

`history_check.py` reads the job's overrides and checks their causes. The comparisons with a live job use none.

## The changed tests

| Test or check | Verdict |
|---|---|
| `test_unreachable_table_does_not_delay_another_query` | **Weaker.** Its query now reads its own copy of the table. The former demand is bug 629, and at this commit I found no expected failure for it; that of 106 has no join. |
| Cases `regular_join_ttl_append_order` and `append_order_union_with_files` | **Narrower.** With `end_legacy_clock` they check only the rule of 0.4.0. `regular_join_ttl_plain_table` and `append_order_plain_files_first` cover the present rule. |
| `test_verify_counts_the_late_records_that_depend_on_an_idle_override` | As strict. It lost its negative case in append order, which the new test of `--strict` supplies. |
| `test_compacted_input.py` | As strict. `inner_compaction` covers the gaps that the repeated key had left. |
| `test_idle_tables.py`, `test_arrival_order.py`, tests/runtime | Only additions and signatures |
| `test_timestamp_may_be_ignored_again_after_a_restore` | Deleted with the behaviour that it excused |
| `simulation_stateless_copy` | Stricter: seed 66 is back, and three clock errors are added. |
| `SimulatedPartitions::AppendRows` | It compares a future timestamp instead of its rank. The bound of 1,000 ms is unchanged. |
| The promise check's `overrides` | Stricter: ignored timestamps and passes of unreachable tables are no longer excused. It accepts any `follow_idle_tables` if the job has an idle timeout. |
| The promise check's `recovery_time` | `blocked_ms` extends the limit only for the new faults of the store and the database. |
| The promise check's row counts | Slightly looser: a sink that a checkpoint lacks counts as 0 rows instead of raising an error. The edits need that. |
| `simulate --kind timing` (new) | It draws no transaction that exceeds the append delay by under 1 s, no delay below 1 s and no wrong clock, so it cannot reach 634 or 654. |

## Leads

These come from reading, and were not run.

1. A transaction of over an hour (`kMaxDelayMs`) is moved by a live job and not by a backlog. Kafka aborts a crashed Flink producer's transaction just after that limit.
2. If most nodes' clocks, or a single node's, are over 1 s behind, `ShouldIgnoreTimestamp` ignores `LogAppendTime` timestamps too. Stateful rows then depend on timing; bug 476 lists only stateless output.
3. `AcceptMarkerScan` abandons the scan at OFFSET_OUT_OF_RANGE, without a warning. The held records then lose their commit time.
4. A report has no clock between the ages of 2.5 s and twice the longest append delay plus 3 s. Beside a quiet table with a long delay, a busy table whose buffer is full may lag by twice that delay.
5. `verify --strict` removes the raises that a transaction's marker determines, so it may answer "cannot decide" for late records that no timing decided.
