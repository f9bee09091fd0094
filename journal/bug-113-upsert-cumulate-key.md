# Bug 113: a CUMULATE total in an upsert sink ended with an older total

**Found by** the tester who followed the design review's leads in the connectors.

**Symptom.** With `PRIMARY KEY (window_start, bidder_id)`, up to 1,252 of 20,000 keys ended below their final total, without any fault.
Flink had none.

**Cause.** A sink's rows have no order, so the planner demands a window column in the key, under which each key is written once. It
accepted any window column, but all windows of a CUMULATE period have the same start.

**First attempt.** The planner refused the key. That stopped the wrong answers, but Flink runs the job, and running jobs would have been
refused at the upgrade. The guess that an order needs a hidden column and another staged format was wrong.

**Fix.** A shard fires by ascending window end and its tasks run one at a time, so the order existed and was lost in three places. All three
changes apply only to a query with `Query::ordered_key_columns`.

1. `OutputCollector::Append` let a piece of 128 KiB or more overtake the buffered smaller ones. Such a query's pieces now all pass through the buffer.
2. After a rescale a key belongs to another shard of the sink, which could publish a later checkpoint first. One node now publishes all
   shards from its one queue, in checkpoint order. A single shard (`GetMaxShardCount`) was not used: the progress markers of an existing
   job count the segments of each shard, so its unpublished output would be repeated or lost.
3. If the sink's key does not determine the shard of the last operator, as for a Top-N of all keys, which is distributed by window, the
   planner adds a `ReorderingOperator` that is distributed by the key and releases rows by fire time. It precedes the projections, so an
   expression that fails can still be edited. Its state spills and rescales like any other, and an older checkpoint simply lacks it. A change of
   the key would drop the rows that it holds, so that is refused at a checkpoint with due results.

Accepting such keys without the operator, by a rule on filters and key columns, was built first and dropped: it left the Top-N refused.

**Cost.** One node publishes the table, with one transaction for each shard and checkpoint in sequence. Its output is copied once more, and in
case 3 exchanged and sorted. None of this was timed. Formats and plan identities are unchanged. Output that an earlier release has staged keeps its order.

**Not covered.** The branches of a UNION ALL and separate INSERT statements have no order among each other. A session's start repeats only
if a late record joins an open session and has exactly the start of a fired one, and is treated as unique.

**Test.** `tests/integration/kafka_sinks/test_upsert_keys.py`: backlogs through each operator, rescales while one shard cannot publish, and a failure while
rows wait for their order.
