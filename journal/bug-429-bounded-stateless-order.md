# Bug 429: a stateless query that shared a bounded topic wrote it out of order

**Symptom.** A union of two bounded Kafka tables was in order, until the job gained a window query over one of them.

**Cause.** The planner gave every scan of a bounded table the ordered pipeline, to read it once. With a stateful consumer, that pipeline has the
canonical order, whose cut and ranks are unrelated to the timestamps by which the other table was merged.

| Option | Verdict |
|---|---|
| Align the canonical cut with the timestamp cut | Possible in append order, whose steps are ticks of the same clock. In watermark order the two orders can differ by the whole topic. |
| Hold the early rows back in the manifest | The limit on unpublished output would stop the input that releases them. |
| A new `ScanMode` with ordered positions | It needs no migration, but edits and `verify` take an ordered position without a watermark for rows of any time. |
| Separate positions only for a topic sink, or only beside a stateful query | An edit of another query or of the sink would move a query between positions. |
| **Plan a bounded topic like an unbounded one** | Chosen. It removes the special case. A job with both kinds of query reads the topic twice. |

**Invariant.** Which positions a query has depends only on that query.

**Old stores.** `MigrateStatelessPositions` copies the ordered positions, start cuts and earlier skips. `verify` reads the manifest again by itself, and at first
found no position for the stateless query of an old store: all 3,000 rows were "unexpected". It and `reference --store` now migrate the positions too.

**Tests.** `test_union_of_bounded_tables_is_in_order`, and `test_stateless_query_resumes_in_a_bounded_topic` on a store that release 0.3.0 recorded.
