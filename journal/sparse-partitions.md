# A sparse partition holds the cut

## Problem

No row above the least watermark of a table's partitions may take effect. A partition with a record every 10 s therefore
stops all others for up to 10 s.

## Designs

| Design | Status |
|---|---|
| Wait, and then catch up. Partitions that are ahead are not read. | Built; the default |
| The same with an idle timeout, whose decisions are recorded as overrides | Built; off by default, as in Flink |
| Process order-insensitive work ahead of the cut | Built on one thread, without checkpoints, in `experiments/state_designs/work_ahead.cpp` |

The experiment runs Vireo's 40 queries at scale 0.25 with a gap of 10 s, so 5 million events wait each time. Working ahead
decodes at once and runs every operator that accepts any order; sessions, DOUBLE sums and the like keep their rows until
the cut. Both gave the same 1,858,964 rows. Three alternating runs of three gaps, on one core of a busy AMD EPYC:

| | CPU-s from the sparse record to the last due row | CPU-s in all | State and waiting rows |
|---|---|---|---|
| Wait | 1.6 to 2.4 | 6.2 to 8.1 | 114 MiB |
| Work ahead | 0.6 to 0.9 | 7.5 to 9.2 | 610 MiB |

Working ahead cannot release a row before the watermark, so it only shortens the catch-up, a small part of the 10 s that
the gap itself costs. In return its memory grows with the gap, which breaks the promise that a backfill's memory is
independent of skew, and a checkpoint would need a second position for each partition. So waiting stays the default.

## Figures

Two jobs read one Kafka topic at the same time for 42 s, with windows of 1 s and a checkpoint every 200 ms. Seven
partitions had about 160 records a second each, and one had a record every 10 s. The lag is the completeness marker's
distance from the watermark of a record written now, sampled 326 times. One run, on a loaded 32-core AMD EPYC machine.

| | Lag, median | Longest | RSS | Overrides | Late records | `verify` |
|---|---|---|---|---|---|---|
| Wait | 5.3 s | 10.3 s | 30 MiB | 0 | 0 | equal |
| Idle timeout of 1 s | 0.3 s | 1.3 s | 29 MiB | 181 | 0 | equal |

The longest lag is the gap, or the timeout, plus 0.3 s, so at this rate there is no catch-up to save. An idle timeout
removes the gap too, at the price of late records if the sparse partition's timestamps lag.

## The opposite case: a hot partition

With 40% of 6 million events in one of 16 partitions, 8 threads took 0.51 to 0.62 s instead of 0.27 to 0.34 s, at nearly
the same CPU time. While the hot partition's reader was occupied, free threads read the others far ahead of the cut. That
filled the buffer, and a full buffer admits one read at a time. Now a partition with buffered rows is not read beyond the
watermark that one read per thread of the slowest partition would reach: 0.30 to 0.36 s against 0.26 to 0.29 s. Vireo at
scale 0.1 is unchanged, at 15.7 to 17.0 CPU-s against 16.3 to 18.9. A hot key cost nothing before or after.

## What the scenario tests found

The tests of outliers and of empty, idle, added and blocked partitions, on files and on Kafka, found no wrong row in the
engine. Writing `verify` found one fault in the reference: with a stop position it cut the outlier rule's lookahead short,
so it could have accepted an outlier just before a checkpoint that the engine had rejected.

## Taking back a jump in front of an interval join

An interval join acts on every change of its tables' watermarks, so a jump at the end of a live partition used to be
final there, and an outlier made the partition's later rows late.

- Treating the jump as an outlier and following the other partitions with overrides would be exact, but would report
  ordinary records of a sparse partition as outliers.
- Holding the change back until it is confirmed gives the join another sequence of watermarks than the reference.
- Chosen: the join sees the provisional watermark. Reports carry the table's minimum, and a rejection returns the partition
  to at least that value. The minimum, which is all that the join acts on, is then the same as if the jump had never
  happened. Returning only to the cut, as for other operators, failed 20 of 4,000 simulated schedules on 60 random joins.

The programs in `experiments/state_designs` last run at commit `b50ee8b`.
