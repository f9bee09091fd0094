# What the fixes after 0.3.0 cost the main job

**Question.** The Kafka writers, the marker limits and the audit of partly late rows are all on the main job's path. Do they slow it?

**Answer.** No cost is measurable, but the runs resolve only differences above about 15%. Commit `b5df26dc` was measured, which precedes the changes
to the Kafka source, the hold-back for unions and row-time results, and the markers' end offsets.

## Runs

    PYTHONPATH=tools/servers python3 bench/run_kafka_job.py --rate 2000000 --seconds 45 --compression lz4 --nodes 3 --seed 902714 --directory /dev/shm

The commits ran alternately, without a warm-up, on a virtual machine with 32 AMD EPYC cores whose host has other tenants. Each run processed 89,989,880 events.
With this seed, the hourly windows do not fire before the input ends. To save time, only the first run of each commit also ran the reference on the key sample.

| Run | Commit | CPU-s per million events | The same for the broker | Peak RSS, MB | Commit delay p99, s | Producer lag, s | Wait for the host's CPUs, s | Output |
|---|---|---|---|---|---|---|---|---|
| 1 | `6c3857f0` | | | | | | 461 | Timed out after 330 s, and its figures were lost |
| 2 | `b5df26dc` | 1.148 | 1.68 | 2,361 | 11.97 | 2.38 | 108 | **Unverified**: 25 of 1,332 digests differ from the sample's |
| 3 | `6c3857f0` | 1.013 | 1.34 | 2,159 | 9.67 | 0.29 | 50 | 993,012 rows equal those of one node |
| 4 | `b5df26dc` | 1.016 | 1.38 | 2,292 | 9.79 | 0.94 | 47 | Likewise |
| 5 | `6c3857f0` | 0.959 | 1.37 | 2,297 | 9.76 | 0.25 | 36 | Likewise |
| 6 | `b5df26dc` | 0.849 | 1.06 | 2,122 | 9.53 | 0.31 | 2 | Likewise |

The ratio of the median costs is 0.95 for the verified runs, and 1.03 with run 2. The cost follows that of the broker, whose code is the same in all runs:
Lockstep used 0.70 and 0.76 times the broker's CPU before the fixes, and 0.68 to 0.80 after them. The host therefore explains the spread, and nothing was profiled.
No run was confirmed by the reference engine.

## The sample check fails when the producer stalls

The sample has other offsets than the topic, so `compute_sample_output` drops the `raise_clock` overrides of busy partitions. A producer that lags causes such overrides,
and they change which records are late. The overrides of run 2 were not kept. To test this cause, the job ran with the same seed at 30,000 events per second, and the producer was paused four times for 2.4 s.

| Commit | Raised clocks in busy partitions | Key sample | One node | Reference on all input |
|---|---|---|---|---|
| `6c3857f0` | 1,008 | 47 of 584 digests differ | 17,234 rows equal | 17,234 rows equal |
| `ebcbed40` | 1,008 | 49 of 584 digests differ | 17,238 rows equal | 17,238 rows equal |

The 12 sinks that differ include all 9 of run 2. The benchmark still has this defect. A fix must translate the overrides' offsets to those of the sample.

## Wrong guesses

- The sample check was expected to take one or two minutes. It took about three, against 13 s for the comparison with one node.
- The figures were printed after the check, so the timeout lost those of run 1.
