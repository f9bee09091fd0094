# Idleness while a broker fails

## Problem

In a promise check with a 1 s idle timeout, one of three brokers was killed and restarted. A 10 s window dropped 605,028 of 20 million
records as late, against about 15,000 without that fault. Output stopped for 41 s, and the checker flagged seven raised clocks. The rows
equalled the reference's, because the reference replays the overrides.

## What the record showed

The kill cost little: a partition without a leader held the cut. The loss came about 17 s after the broker's restart, when all brokers
stalled for 9 s at a time, for 30 s. The producer's threads waited for acknowledgements and drifted apart. Every leader answered
each fetch with "nothing unread", so over 1,000 times a busy partition became idle, and the fastest thread set the watermark.

The first explanation was that this is what an idle timeout means, as in Flink. That holds for a partition that has no record. But the
confirmation was too weak in three ways. The first two each drop an in-order record in a test on the release.

| Fault | Options | Choice |
|---|---|---|
| A fetch shows nothing of the records above the high watermark, so stalled replication looked like an empty partition. | `DescribeLogDirs`, which needs a cluster permission; `ListOffsets` with the debugging replica id | The latter, every 200 ms for the partitions without new batches. A busy partition nearly always has unreplicated records, and would never count as caught up. |
| The time without a leader counted towards the timeout, so a partition was idle at the first fetch after the outage, before its producers' retries. | Restart the timeout; pause it | Pause it. A restart of the job must not cost a new timeout, and repeated stalls must not prevent idleness. |
| A new leader's high watermark lags. | | Ask each new leader for the log end offset before its first fetch. |

The third was found only by the next run on separate machines, which flagged four raised clocks of the same shape as the seven: one tick, at the last batch before the kill.

The checker had hidden the first. It once flagged 116 such overrides, and was then changed to accept them if the sampled high watermark had
stood still ([fault-checks.md](fault-checks.md)). For idleness it again accepts only a gap between append times.

## The gap in the output

The producer stalled for as long as Lockstep did, and a transaction needs about six replicated writes in a row. Lockstep's retries
were not the cause. Why the brokers stalled is not known. In a repetition with the first two fixes, index files of 128 KiB and a pre-touched heap, they
did not. Output then arrived 14.8 s after the kill, of which Kafka's own failover took about 11 s. The producer fell 20 s behind, and the same
window dropped 22,425 of 30 million records, the share of a run without faults. That run does not separate the effect of the fixes from that of the brokers' settings.

With all three fixes and the first run's seed, no override was flagged and all 743,449 rows were equal. The producer fell 39 s behind, and commits were 24.7 and 21.6 s
apart around the kill and the return. The window dropped 123,727 of 20 million records. Since every idle partition had a gap of at least the timeout
between its append times, the excess is attributed to the producer's stalls; the dropped records were not traced individually.

## Not covered

A producer that stalls before it sends, or for longer than the timeout after an outage, still loses records.
