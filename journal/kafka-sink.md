# The exactly-once Kafka sink

## Problem

Flink keeps a transaction open across a checkpoint and resumes it after a failure, so an outage longer than the transaction
timeout loses output. Lockstep saves output with the checkpoint and publishes it later with a progress marker. A delayed
`EndTxn` can commit half of its producer's next transaction, so each epoch may carry only one transaction. The main job has
40 sinks on 3 or more nodes, which is 120 transactions per checkpoint, as often as once a second.

## Candidates

librdkafka has no call that advances the epoch, so it needs a new client, with new threads and connections, for each
transaction. `kafka_client_bench publish` and `kafka_client_bench librdkafka` each committed 50 transactions of 130-byte rows
to one Kafka 4.1.1 broker on loopback. Each figure is one run, on an AMD EPYC with a load average above 50 from other work.

| Per transaction | 100 rows: CPU | Median latency | 20,000 rows: CPU | Median latency |
|---|---|---|---|---|
| librdkafka 2.0.2, without a marker | 8.9 ms | 47 ms | 38.3 ms | 92 ms |
| Own producer, with the marker and the wait for visibility | 1.0 ms | 45 ms | 4.6 ms | 49 ms |

At one checkpoint a second, librdkafka would take more than one of the two cores that all of Vireo may use, before any TLS
handshake. Debian's version also fails SCRAM against Kafka 4. The source already needed connections, TLS, SASL and record
batches, so the producer adds only `Produce` and three coordinator requests. We chose our own.

## Decisions

- **Advance the epoch right after the commit.** `EndTxn` returns before the partitions have the commit marker.
  `InitProducerId` succeeds only afterwards, so one request both proves that the rows are visible and prepares the next
  transaction.
- **That request names the current epoch** (KIP-360). It fails if another producer has taken over, so it cannot take the
  shard from one. The store is asked about ownership, and the marker read, only around an initialization that fences: at the
  start and after an error. Asking around every one would cost 80 store reads per node and checkpoint. Safety rests on the
  marker alone: a stale publisher holds only saved units, in order, and reads the marker after its own fence.
- **Do not read markers as a `read_committed` consumer.** It stops at any open transaction, so one dead node would stall every
  other shard's recovery until the timeout. The reader follows commit and abort markers itself.
- **Write before reading.** A deposed partition leader can report an old high watermark, and a missed marker repeats rows.
  The reader first writes a barrier record with `acks=all`, and reads up to it.
- **One marker topic for each output topic.** In a shared one, each of 120 publishers would scan all 120 shards' history.
- **Large units take several transactions.** The hourly flush could outlast the transaction timeout on every retry, so the
  marker counts segments, and a transaction ends at 64 MiB or a quarter of the timeout.
- **Claims need no transaction.** Each job writes its own key, and the lowest offset wins.

`tests/integration/kafka_sinks/test_kafka_sink.py` replays a held-back `EndTxn` in the middle of the next transaction, and the broker
answers `PRODUCER_FENCED`.
