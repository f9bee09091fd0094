# Checking the main job's output at the full rate

## Problem

No timed run from Kafka had its output confirmed. Above 20 million events, `bench/kafka_output.py` compares every row with a
single node and a sample of keys with the reference. The sample check had two defects.

- **It was slow.** For 30 million events the sample had 9.1 million lines, and the reference had not finished after 60 s. Each of
  its 16 threads decoded all lines. The bidder queries also processed the users' sample, and the reverse.
- **It dropped the clock overrides of busy partitions,** because they name offsets that a sample does not keep. Any `raise_clock`
  there failed a correct run.

`run_full_scale.py` and `bench/scale` also compared a job in watermark order with a sample replayed in append order.

## Options

| Option | Result |
|---|---|
| Keep the offsets with blank lines | Not built. A `shift_timestamps` moves the ends of steps to bids that the sample lacks. |
| The reference's own sampling (`scan_filters`) on the generator | Not built. It decodes every event into a row, once for each group of queries. |
| **Assign steps while generating** (`generate --shards --overrides`) | Exact, because `ReferenceClock` sees every bid. The step is written as `append_time`, and the replay has ticks of 1 ms. |

In append order a watermark matters only at the end of a step, so a shard needs one extra record for each step and partition, not one
before each bid. That makes it cheap to divide the sample by key: 12 shards of users and 12 of bidders, each with only its own
queries, and threads in proportion to its size.

The same 30 million events now take 290 CPU-s and 33 s on a 32-core machine with a load of 37. A third of that was one shard
with a hot bidder. Leaving hot keys out would be faster, but they are the ones that reach the rare code.

On an idle machine, six live runs of 42 million events at 2 million per second all passed, three of them of release 0.3.0. Each compared 1.78 million rows
and 17,700 keys, and took 65 to 91 s in all, of which the job ran for 38.

## Wrong guess

The first conversion of `idle` and `active` gave them the last step index of their tick. The step then ended twice, first without the
override, and 9 of 1,191 digests differed.
