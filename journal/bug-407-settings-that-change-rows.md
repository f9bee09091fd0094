# Bug 407: settings that were accepted as tuning change Flink's rows

**Cause.** `option_class.cpp` accepts whole prefixes, and nobody had run their keys on Flink.

**Measurement.** `tools/flink-oracle/run --check --repeat 1 --set KEY=VALUE` over 308 recorded cases:

| Setting | Cases that differ | Decision |
|---|---|---|
| None | 0 | |
| `table.exec.mini-batch.enabled`, with a latency of 7 min | 95 | Refused where it can change rows |
| `pipeline.operator-chaining.enabled` = `false` | 19 | Refused. Each edge then serializes rows: string order, surrogates and sub-millisecond digits change. |
| `table.optimizer.agg-phase-strategy` = `TWO_PHASE` | 15 | Accepted at first, since the contract names one phase and Flink's default `AUTO` may choose two as well. Now refused where it can change rows. |
| `table.optimizer.sql2rel.project-merge.enabled` | 4 | Refused. Two cases round other literals, and Flink's planner fails on two. |
| `pipeline.object-reuse` | 0 | Accepted |
| `table.exec.async-state.enabled`, on the heap backend | 0 | Accepted |
| 26 others together: reuse of sinks, sources and sub-plans, the other switches of `table.optimizer`, the rank cache, local hash aggregation, the sink's shuffle and materializer, code splitting, the maximum parallelism, and mini-batch size and latency alone | 0 | Accepted |

Not run: the RocksDB and ForSt backends, checkpointing and parallelism, which the canonical order fixes, and the keys for deployment.

**Which queries mini-batch changes.** Flink's `MiniBatchIntervalInferRule` puts an operator behind each source that forwards one watermark for each interval. A legacy group window turns that off for everything
below it, and a stateless query ignores watermarks. Deduplication reads the setting itself. All 95 differing cases are refused. So are 85 of the 213 equal ones, whose operators read watermarks but whose data do not show it.

**Which queries two phases change.** Flink splits the aggregate of a TUMBLE, HOP or CUMULATE table function if all its calls can merge, and the merge changes the order-sensitive ones. Of the 145 cases with such a window, 16 differ, and all are refused.
So are 45 of the 129 equal ones. `ONE_PHASE` keeps a stored query's state.

**Rejected.** Imitating the thinned watermarks: they interact with the ticks of append order and with overrides, and deduplication would need another operator.

**Test.** The refused cases `mini_batch_*` and `two_phase_hop_sum`, and `RefusalRules.MiniBatchOnlyWhereItCanChangeRows` and `SettingsThatChangeExpressions`.

**Stored queries** are now refused too: see [stored-refused-queries.md](stored-refused-queries.md).
