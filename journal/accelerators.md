# What existing accelerators preserve, and where they give up

The question was whether to replace operators inside Flink, as the existing accelerators do, or to build an engine beside
it. The findings below come from a survey of those projects' documents and issue trackers. Every figure is its publisher's;
none was measured here.

## How they preserve semantics

StreamFusion (Rust and DataFusion inside Flink 2.2) is the one whose method is public in detail.

- **It keeps Flink's planner and runtime**, so plans, watermarks and checkpoints are Flink's by construction.
- **It falls back per query.** One unsupported operator returns the whole query to Flink. Replacing single operators was
  slower than Flink, because of conversion between rows and columns.
- **It calls the JVM** for number text, case folding, regular expressions and time zone formatting.
- **It tests by example**: both engines run a query and the sorted rows are compared. It also runs Flink's planner tests,
  where a query that falls back passes too.

Alibaba's Flash and Ververica's VERA-X are closed, and claim compatibility and 5 to 10 times the speed. Ant's Flex converts
only expressions and keeps a denylist of signatures. Iron Vector and Auron accelerate only stateless operators. For Spark,
Comet makes each expression that differs an opt-in, and Velox fuzzes aggregates against DuckDB and across equivalent plans.

## Where they give up, and what Lockstep does

| Gap | In the accelerators | In Lockstep |
|---|---|---|
| Late rows | Flink's watermark timer and its interleaving of channels decide them, so StreamFusion declares them unmatchable. Its parallel tests use input without late rows. | One legal schedule, the canonical order, makes lateness a function of the input. Flink is run in that order for comparison. |
| Floating-point sums | Treated as associative at first; merge order and signed zeros were corrected later. | Fold and merge orders are specified, and the owner of a key folds its rows in canonical order. |
| Window features | StreamFusion falls back for offsets, windowed DISTINCT and zones with daylight-saving time. | They are specified and have recorded cases. |
| Scalar functions | Delegated to the JVM, or a reason to fall back. | Implemented once for both engines, and compared with Flink on a pinned JDK. |
| Edge values | After the upstream suite passed, defects were still reported for NaN in MIN and MAX, decimal overflow, fixed-offset zones and ties. | Differential fuzzers generate such values, from native operators to the reference and from the reference to Flink. |
| Fallback | A whole query. | One operator, in the same cluster and checkpoints. What the reference cannot run is refused. |
| Memory | StreamFusion's memory backend cannot spill, and writes full snapshots. | State is sharded by key group, the unit of checkpointing and spilling. |
| Speed | StreamFusion reports 1.33 times Flink's throughput on heap state and 2.40 times on RocksDB. | Owning the runtime lets all queries share one decode, one exchange per key and their slices. |

## The decision and its price

Operators inside Flink cannot fix the schedule, so they cannot promise equal rows for late data or DOUBLE sums. Lockstep is
therefore an engine of its own. The price is what the accelerators inherit: Lockstep has to model Flink's planner wherever
it changes results ([planner-model.md](planner-model.md)), and a job outside the [supported SQL](../docs/sql.md) has no Flink
to return to.
