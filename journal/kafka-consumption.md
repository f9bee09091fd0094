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

## The main job at 2 million events per second

The target of 1.0 CPU-s per million events is missed; `docs/performance.md` has the final figures. Unless a line says otherwise,
the runs below are single ones of 90 s with lz4 input on one 8-core machine (EPYC family 26) that also ran the broker and the
producer. It was saturated, so differences under 10% mean little.

**The generator came first.** It now uses our own producer and costs 1.2 to 1.6 with lz4, of which 0.35 is making the bids. With 4
threads it reached only 1.5 million per second, since each waits for its one request; 8 threads keep up. A late producer thread
also made the other partitions fill every buffer, so the first runs showed 5 GB of RSS and 40 s of delay that were not the job's.

The first profile, 1.42 to 1.50: page faults 14%, the exchange 20%, LZ4 9%, JSON 9%, wake-ups 5%, the socket copy 2% (plain: 5%),
CRC-32C 0.6% (1.6%). The Fetch path was never the problem.

| Change | Gain by itself |
|---|---|
| Encode exchanged rows without copying them first; select rows for up to 4 nodes in one pass each | 1.31, 1.27, 1.21 to 0.99, 1.11, 1.15, alternating, from files on 3 nodes |
| `SO_RCVLOWAT` while a response arrives | Not separated. With the row above and the next, 1.48 to 1.28 on two machines. Wake-up symbols went from 4.3% to 3.8%. |
| Keep freed pages for 30 s | Faults 320,000 to 124,000 from files, CPU within the noise. Dropped: jemalloc replaced mimalloc with the same policy. |
| Never return pages, and reserve an arena | 1.42 to 1.35. The rest of the faults are first touches, which cost seconds per GB in these virtual machines. |
| Shift equal low bits out of a lane, and cork TLS writes | No change in CPU on 4 machines (147 and 149 CPU-s); about a tenth fewer bytes and a quarter fewer packets sent in one sample of 10 s |
| Reserve a parcel before encoding | Not measured. Growing it was 2.5% of a profile. |
| Fetch every 100 ms instead of 50 | Not measured. Blocking threads, which fetch and publish, were 24% of the CPU at 200,000 per second. |
| Fewer epochs without input | Idle CPU 1.1 to 1.6% of a core, 0.8 to 1.0% at 500 ms (1.2 to 1.4% elsewhere), and 0.6% at 1 s on another machine |

Not tried: a specialized LZ4 decoder (compression is a library call here), and a smaller prefetch budget. What remains in the last
profile: first touches 14%, LZ4 7%, and about 17% for copying, encoding and merging three ordered streams of every row.

**Commit delay.** With 1 s checkpoints at 1 million per second, a checkpoint writes 30 to 100 MB in 0.1 to 0.7 s. An idle partition
needs two more epochs to follow, and reads are one epoch old when they are cut. We did not get to these.

## A deadlock between idle and active partitions

A run with a 1 s idle timeout had ten empty checkpoints in a row. An idle partition is raised to the least active watermark W. If
its index is lower, the cut stops at (W, its index), before the active partition's rows of W. That partition is not read while its
rows wait in a full buffer, so W never rises until the idle one gets a record. We considered reading on, but a partition with one
timestamp would then fill memory. Always raising idle partitions to W + 1 would fire windows 1 ms early. So they go to W + 1 only
when the cut has not moved and a node reports such rows. The same seed then had p99 4.5 s instead of 11.9 s, together with `eed408a`.

**Still open.** Without an idle timeout, a sparse partition's jump is confirmed only up to what the other partitions have read,
once a second. They are paused by the read-ahead limit, so the job ran at 0.4 million events per second with 25 s of backlog, until
that partition's next record.

## Real machines

Four machines of 2 cores reached 1.8 million per second from one broker, with compute threads a quarter busy. We guessed small
packets, and corking changed little. A plain TCP test showed 70 to 150 MB/s per connection and about 330 MB/s per sender through
the tunnels, and the stream is 256 MB/s. With four brokers, each with its own producer, the nodes reached 2.1 million: 0.8 cores for
Lockstep, 0.7 for the tunnel and 0.25 stolen. The 20-minute run therefore used machines of 4 cores with Lockstep confined to 2.

## Flink on the same backlog

The script works on 150,000 events. At scale 0.1 the full run was cut off by our time limit. We suspect that Flink reads the small
partitions far ahead and keeps every window open, and tried watermark alignment. Connector 4.0.1 then fails with "No current
assignment for partition" when it pauses a partition, apparently one that has reached its bounded end. An unbounded source that is
stopped from outside should avoid that.

The librdkafka consumer is now in `experiments/librdkafka_consumer`, so that the product does not depend on the library. It last runs at
commit `b50ee8b`.
