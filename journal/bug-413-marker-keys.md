# Bug 413: every attempt left keys in each marker topic

**Symptom.** At 8,000 keys in each marker topic, a checkpoint cost five times the CPU.

**Cause.** Nothing fences an intent, which is written outside its transaction. So each takeover had a key of its own, and a superseded one stayed as `{}`. Each commit
also copied the whole map of markers.

**Fix.** A takeover has a generation, and writes its intents under that number modulo 8. It records the generation before its first `AddPartitionsToTxn`, which fails
once it is fenced. So whoever follows a publisher that may write an intent has a later generation. Readers drop `{}` values and copy nothing, which also helps old topics.

Two rules protect an intent from the delayed write of a fenced publisher. The next seven generations have other keys, and a reader ignores a value from an earlier takeover than
the key's current one. An intent is lost only if a write is delayed over a multiple of eight takeovers, and the topic is then compacted before the next one. That repeats
rows only if Kafka has also committed this very transaction in part.

**Rejected.**

| Option | Why |
|---|---|
| Tombstones | They broke a consumer of the markers (bug 47). |
| One key | A single paused node and one compaction would hide its successor's intent. |
| A slot from a hash of the takeover's offset | Two successive takeovers share it one time in eight. |
| The intent in a transaction of its own, which is fenced | Another transactional id, and three more round trips for each commit. |

**Result.** With 40 sinks on 3 nodes, one run took 163 CPU-ms for each checkpoint with 9 keys in each topic, and 160 with 8,010.

**Tests.** The last two of `tests/integration/kafka_sinks/test_kafka_writers.py`.

## The delayed intent

A proxy held one intent while the job was killed at eight further commits, and then sent it. After a compaction, the rows of the two committed partitions were repeated.

**Fix.** The intent is now an idempotent write of the transaction's producer and epoch, still outside the transaction, and the progress marker has the next sequence number. The marker partition is already in the transaction,
so whoever ends that for a stale publisher writes an ABORT with a later epoch there, and the broker rejects the delayed write. Kafka permits it because the partition has no transactional record of that epoch yet
(`ProducerAppendInfo`). Redpanda's source passes such a batch to its idempotent path; it was not tried there.

**Cost.** No further request. The slots stay, because a broker forgets an unused producer id after `producer.id.expiration.ms`, and earlier releases write no id.

**Test.** `test_delayed_intent_of_a_fenced_publisher_is_rejected` in `tests/integration/kafka_sinks/test_compacted_partial_commit.py`.
