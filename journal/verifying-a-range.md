# Verifying a range of windows

`verify` replayed a job from its first offset, so it stopped working once Kafka's retention had passed.

| Where the reference starts | Outcome |
|---|---|
| At the offsets that Kafka lists for a timestamp, minus a margin | Rejected. No margin is safe, because event times are not append times, and a quiet partition's watermark and clock would be unknown. |
| At the earliest retained offsets | Rejected for the same reasons, and it reads days of input to check minutes. |
| From a checkpoint's operator state | Rejected. The reference would inherit the native operators' state, which is what it should check. |
| At recorded positions whose watermarks bound all earlier event times below the range | Chosen. No earlier record can belong to a window of the range, so the operators start empty. |

Only each partition's position, watermark and clock are restored. The table's own watermark can be wrong until the partitions pass
their recorded ones, but it is then below the range, where it decides nothing that is compared.

The sample is a filter above each query's inputs, so that all records still move the watermarks. That leaves decoding as the
cost, with the plain decoder.

## The cost of a sample

Ten minutes of the main job are 1.2 billion records. These runs are of 15 million, with `--sample 1000`, 8 threads and a busy machine.

| Design | Result |
|---|---|
| Each thread reads all input for its share of the queries | Not finished after 200 s. The sinks without a key set the pace, and every thread decoded every record. |
| A source wrapper that withholds records from the reference | Not built. It must keep each record that raises a clock or a watermark, about a quarter of them, or else repeat the rules of steps and outliers. |
| Sampled queries get a pass of their own. A pool decodes ahead, evaluates each distinct sample filter once, and keeps only the position and WATERMARK value of an excluded row | Chosen: 45 CPU-s for the 33 keyed sinks. The merging thread took about 120 ns per record, and 1.7 µs per committed row while it also read the sinks, which the pool now does. |

The seven sinks without a key still cost the reference's full time, so `--keyed-only` omits them.

At full size the target of a few minutes is not shown. On an idle AMD EPYC with 32 cores, at `1c2ab97`, `run` took 67 s for 1.2 billion
generated records and 63 million rows. `verify --sample 1000 --keyed-only --parallelism 32` had not finished when it was ended after 330 s
and 3,317 CPU-s; the small run suggests 3,600 in all. So only 10 cores were busy. It was not profiled. The candidates are the one merging
thread, which also runs the operators, and a busy partition, whose chunks are decoded one after another.
