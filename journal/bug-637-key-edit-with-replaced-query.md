# Bug 637: an edit that also replaces the query moves an upsert topic's keys

Found by the tester of the fixes of keyed sinks. It is the remainder of bug 522.

**How it showed.** One edit changed SUM to MAX and reordered the PRIMARY KEY. The topic then had 24 last messages for 12 groups.

**Cause.** The check of the message key and the partitioner ran only for a query that keeps its state, although they belong to the sink.

**Fix.** `CheckMessageKeysAreKept` also runs for each query that starts in a sink whose earlier queries have read input.

**Cost.** Such an edit needs a new topic. A sink that one edit removes and a later one adds again is not compared, because the checkpoint no longer has its options.

**Test.** `tests/integration/kafka_sinks/test_key_edit_with_replaced_query.py`.
