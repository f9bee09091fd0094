# Reading Kafka: our own Fetch path or librdkafka

## Problem

The whole main job may use 1,000 ns of CPU per event, and everything but Kafka takes about half of that. The roofline
tool put librdkafka's consumer at 800 ns or more per message against a mock broker.

## Candidates

Both are built; `'scan.client'` selects one. `kafka_client_bench consume` read 4.0 million Vireo bids (297 bytes, 256
partitions) from one Kafka 4.1.1 broker on loopback, with checksums and `read_committed`, without decoding. The figures are
user plus system CPU of the reading process on an AMD EPYC with 32 virtual cores. The load average was about 50 from other
work, so they are high and noisy. Runs alternated.

| CPU-ns per message | Plain | lz4 |
|---|---|---|
| librdkafka 2.0.2, a queue per partition, batches of 256 | 966, 998, one run over the 30 s limit | 1,053, two runs over the limit |
| Own Fetch path | 194, 193, 204 | 238, 264, 245 |

librdkafka's runs took 26 s against 0.8 to 9 s. We did not profile that; its fixed one-second backoff after a partition's
queue fills is the likely cause. It also allocates each message on one thread and frees it on another, and its buffers lack
the padding that the decoders need, so each payload is copied. Version 2.0.2 fails SCRAM against Kafka 4.1.1 with "invalid
credentials", and has neither topic ids nor truncation detection. Our own path is the default.

Its profile, plain: the kernel's copy from the socket 23%, wake-ups 16%, CRC-32C 14%, record framing 13%. With lz4,
`LZ4_decompress_safe` is 48%. The copy, the checksum and the decompression are the floor, about 40% and 65% of the total.

## Decisions within the Fetch path

- **Parse the response as it arrives.** With one buffer per response, a paused partition would retain every other
  partition's bytes. Each partition's records go from the socket into a pooled buffer of their own, for one more `recv`.
- **No long polls.** A long poll over the caught-up partitions delays a paused one that the engine resumes. We considered a
  second connection for backlogs, and closing the connection to interrupt a poll. But at full rate a long poll returns at once
  with a few records, so fetches had to be paced anyway. With a wait of 0 and a pause on our side, which a backlog interrupts,
  the problem disappears, and every answer is a fresh confirmation for the idle timeout. The cost is up to 50 ms of latency,
  and 200 ms after a silence. A broker that hangs sends no error, so a timer withdraws a confirmation after 500 ms; the
  first version only did so at the reader's next call, which the engine does not make for a caught-up partition.
- **Prefetch memory is lent.** With equal shares, a partition that carries several percent of the stream gets a few hundred KB
  per round trip. Half of the budget now goes to partitions that run empty. This gained nothing in the benchmark above (213 to
  244 ns plain, 207 to 234 ns lz4), which drains all partitions at once; it has not been measured by itself at full rate.
- **A two-byte fast path for varints** took framing from 12.6% to 9.1% of the profile. Most of the rest was one
  store-forwarding stall in `push_back` of a temporary, which is gone now; that gain is below the noise.

## In the main job

A profile of 4 million events at 200,000 per second on three nodes cost 3.7 CPU-seconds per million events on the same loaded
machine, 46% of it in the kernel, where page faults lead. The Kafka connector's own functions with CRC-32C were 3.5% of the
samples and the kernel's copy to user space 2.6%, so the next gains for such short runs lie outside the connector.

## A wrong guess

Both clients read 3,999,141 records where 3,999,142 were generated, and we suspected the end of a bounded read. The broker
did not have the record: it was the first of a sparse partition in a new topic. The generator's idempotent producer had
several requests in flight, and a partition without producer state accepts any first sequence number, so we infer that the
second batch overtook a retried first one. Keeping one request in flight was a bad fix: librdkafka sends one partition per
request, and some partitions then got no record for over 10 s, which held every watermark back and looked like a stall in the
engine. The generator now waits until every leader answers. The sink has one batch per partition in flight, so it cannot lose one.
