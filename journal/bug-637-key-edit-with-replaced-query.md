# Bug 637: an edit that also replaces the query moves an upsert topic's keys

Found by the tester of the fixes of keyed sinks. It is the remainder of bug 522.

**How it showed.** One edit changed SUM to MAX and reordered the PRIMARY KEY. The topic then had 24 last messages for 12 groups.

**Cause.** The check of the message key and the partitioner ran only for a query that keeps its state, although they belong to the sink.

**Fix.** `CheckMessageKeysAreKept` also runs for each query that starts in a sink whose earlier queries have read input.

**Cost.** Such an edit needs a new topic. A sink that one edit removes and a later one adds again is not compared, and need not be: its claim fails the job before any row, since the topic has the job's rows (`key_order_after_removal`).

**The key's type.** An edit of a key column from INT to STRING also left two last messages for each group, with a kept or a replaced query. The check now compares the key columns with those of the stored plan.
A wider integer in a JSON or CSV key has the same bytes, and is accepted. A job of release 0.3.0 has no such plan until it is resumed.

**Test.** `tests/integration/kafka_sinks/test_key_edit_with_replaced_query.py`.
