# What the bug fixes cost on the data path

There are four measurements, and the latest comes first. The second compares two commits of this release. The other three compare
the previous release, 256570b, with this release's bug fixes. Their seeds differ, so compare figures only within one measurement.

## Up to e9044384

The fixes were measured together, and fixes after e9044384 were not measured. CPU is in CPU-seconds per million events. Each cell
lists the 3 runs in their order, with the median in bold.

| Measure | 256570b | e9044384 | Ratio of the medians |
|---|---|---|---|
| Kafka to Kafka, Lockstep CPU | 1.617, **1.628**, 1.809 | **1.969**, 2.467, 1.696 | 1.21 |
| Kafka to Kafka, broker CPU, including serving the producer | 7.65, **8.00**, 8.64 | **9.01**, 9.62, 7.42 | 1.13 |
| Kafka to Kafka, total CPU time of the producer, s | 5.95, **6.24**, 7.06 | **6.69**, 7.60, 5.67 | 1.07 |
| Kafka to Kafka, peak RSS, MB | **581**, 581, 569 | 585, **587**, 588 | 1.01 |
| Kafka to Kafka, p99 commit delay from when the input closes a window, s | **9.91**, 9.92, 9.80 | **10.14**, 10.48, 9.98 | 1.02 |
| Kafka to Kafka, p99 commit delay from when the busy partitions do, s | **29.18**, 29.16, 29.26 | **29.31**, 29.94, 29.12 | 1.00 |
| Vireo from files, CPU | **0.592**, 0.531, 0.655 | **0.696**, 0.784, 0.559 | 1.18 |
| Vireo from files, wall time, s | **1.96**, 1.81, 2.20 | **2.29**, 2.67, 1.83 | 1.17 |
| Vireo from files, peak RSS, MB | 396, 414, **400** | 406, **404**, 396 | 1.01 |
| Both commands, wall time, s | 62.4, **63.1**, 65.2 | **63.9**, 68.6, 61.8 | 1.01 |
| Both commands, CPU time of the whole machine, s | 112.5, **116.6**, 128.6 | **130.7**, 143.0, 109.5 | 1.12 |
| Both commands, wait of the virtual CPUs for the host's, s | 0.05, **0.23**, 11.56 | **0.42**, 68.56, 0.08 | |

- Lockstep's median CPU time is 21% higher from Kafka and 18% higher from files. Both medians lie above the ranges of 256570b, but
  the ranges overlap, and the runs of e9044384 differ by 45% and 40%. A cost is likely, since c71afa74 had one too (below), and its
  size is uncertain. The cause was not investigated.
- The host was contended in the second run of e9044384 and the third of 256570b, in which each commit used the most CPU. Both are
  included in the medians. The other two runs of e9044384 used 4% and 21% more CPU from Kafka than the median of 256570b, and 6%
  less and 18% more from files. The CPU times of the broker and the producer vary with Lockstep's, which suggests that the
  machine's speed varied too.
- The median commit delay from the input's close is 0.23 s higher, and the ranges do not overlap. The ranges of the delay from the
  busy partitions' close overlap. The runs gave no sample of the delay of the hourly flush.

**The output from files was checked, and the output to Kafka was only counted.**

- From files (12,000,857 events), all 1,026,343 rows in 40 sinks of each run equal those of the reference engine of 256570b.
- From Kafka, every run reported 6,001,219 events, 55,818 output rows, 6,066 late rows and no recovery, and a `read_committed`
  consumer saw that number of rows. Their values were not compared with the reference. The producer was at most 0.07 s late.

The commands are those of "Up to c71afa74" with `--seed 357941`, and the build and the jobs' settings are those of "Up to b051830".
The machine was an otherwise idle virtual machine on a shared host, with 32 cores of AMD EPYC. The commits ran alternately, 256570b
first and without a warm-up, and every run exited with status 0. The scripts in `bench/` are the same in both commits. Each commit
used its own `tools/install_kafka.sh` and `tools/servers/`, which differ.

## From 6cdd2df7 to 544dca74

The 91 commits were measured together, and fixes after 544dca74 were not measured. CPU is in CPU-seconds per million events. Each
cell lists the 3 runs in their order, with the median in bold.

| Measure | 6cdd2df7 | 544dca74 | Ratio of the medians |
|---|---|---|---|
| Kafka to Kafka, Lockstep CPU | 1.810, **1.898**, 2.048 | 1.831, 2.094, **1.893** | 1.00 |
| Kafka to Kafka, broker CPU, including serving the producer | 7.88, **8.78**, 9.46 | 8.65, 9.70, **9.56** | 1.09 |
| Kafka to Kafka, peak RSS, MB | 646, **649**, 661 | 639, 656, **646** | 1.00 |
| Kafka to Kafka, p99 commit delay from when the input closes a window, s | 11.00, 10.86, **10.96** | **11.02**, 11.48, 10.88 | 1.01 |
| Kafka to Kafka, p99 commit delay from when the busy partitions do, s | **19.05**, 19.03, 19.33 | **19.11**, 19.50, 19.07 | 1.00 |
| Kafka to Kafka, delay of the hourly flush from the input's close, s | 2.27, 2.04, **2.22** | **2.26**, 2.79, 2.18 | 1.02 |
| Vireo from files, CPU | 0.653, **0.605**, 0.587 | 0.574, **0.576**, 0.655 | 0.95 |
| Vireo from files, wall time, s | 2.13, **2.04**, 1.94 | 1.90, **1.90**, 2.20 | 0.93 |
| Vireo from files, peak RSS, MB | 411, **406**, 406 | 404, **403**, 403 | 0.99 |
| Both commands, wall time, s | 61.6, **63.5**, 63.6 | 62.9, **66.6**, 71.9 | 1.05 |
| Both commands, CPU time of the whole machine, s | 114.6, **127.5**, 131.1 | 123.2, **140.3**, 141.5 | 1.10 |
| Both commands, wait of the virtual CPUs for the host's, s | 0.06, **0.14**, 6.47 | 0.12, **21.69**, 26.29 | |

- The runs show no change in Lockstep's CPU time, from Kafka or from files. The runs of one commit differ by 11% to 14%, so they do
  not exclude a cost of several percent. The worst run of both benchmarks is one of 544dca74.
- The ranges of all commit delays overlap.
- The medians of the broker's CPU time, of the whole machine's and of the total wall time lie above the ranges of 6cdd2df7, although
  the ranges overlap. The cause was not investigated.
- The host was contended in the last three runs, two of which are of 544dca74. In the first pair, which was not affected, the ratio
  of Lockstep's CPU time is 1.01 from Kafka and 0.88 from files, and that of the broker's is 1.10.

**The output from files was checked, and the output to Kafka was only counted.**

- From files (12,004,201 events), all 1,027,777 rows in 40 sinks of each run equal those of the reference engine of 6cdd2df7.
- From Kafka, every run reported 6,001,284 events, 215,685 output rows, 23,854 late rows and no recovery. The rows' values were not
  compared with the reference. The producer was at most 0.06 s late.

The commands are those of the next section with `--seed 615283`. The machine had 32 cores of AMD EPYC and 125 GiB of memory. The
commits ran alternately, 6cdd2df7 first and without a warm-up, and every run exited with status 0. The scripts in `bench/` are the
same in both commits.

## Up to c71afa74

This commit includes the hashing of every record that is read from a file (`bug-127-edited-input-file.md`). The fixes were measured
together, so no cost is attributed to a single one. CPU is in CPU-seconds per million events. Each cell has the median and the
range of 3 runs, and thus the figure of every run.

| Measure | 256570b | c71afa74 | Ratio |
|---|---|---|---|
| Kafka to Kafka, Lockstep CPU | 1.657 (1.650 to 1.764) | 1.907 (1.897 to 1.926) | **1.15** |
| Kafka to Kafka, broker CPU, including serving the producer | 7.94 (7.81 to 8.48) | 8.70 (8.36 to 8.98) | 1.10 |
| Kafka to Kafka, peak RSS, MB | 634 (593 to 640) | 646 (641 to 651) | 1.02 |
| Kafka to Kafka, p99 commit delay from when the input closes a window, s | 11.44 (11.43 to 11.63) | 9.04 (8.98 to 11.56) | 0.79 |
| Kafka to Kafka, p99 commit delay from when the busy partitions do, s | 23.98 (23.79 to 24.10) | 24.11 (24.01 to 24.11) | 1.01 |
| Kafka to Kafka, delay of the hourly flush from the input's close, s | 11.43 (11.43 to 11.61) | 1.82 (1.75 to 11.49) | 0.16 |
| Vireo from files, CPU | 0.573 (0.532 to 0.587) | 0.614 (0.592 to 0.624) | **1.07** |
| Vireo from files, wall time, s | 1.94 (1.78 to 1.94) | 2.04 (1.96 to 2.07) | 1.05 |
| Vireo from files, peak RSS, MB | 404 (401 to 427) | 399 (395 to 405) | 0.99 |

- From Kafka, the fixes cost 15% more CPU, and the ranges do not overlap. That is 1.5 CPU-seconds in the job's 47 s. The cause was
  not investigated, and one input rate cannot separate a cost per event from a cost per second or per start.
- From files, they cost 7% more CPU. The ranges do not overlap, but the difference (0.041) is smaller than the range of 256570b
  (0.055), and a run lasts only 2 s, so the size is uncertain.
- The ranges of all commit delays overlap. The lower medians are no established gain: the hourly flush of c71afa74 varies by about
  one checkpoint interval, which suggests that it depends on the checkpoint's timing.

**The output from files was checked, and the output to Kafka was only counted.**

- From files (11,997,261 events), all 1,027,919 rows in 40 sinks of each run equal those of the reference engine of 256570b.
- From Kafka, every run reported 5,999,846 events, 218,145 output rows, 18,039 late rows and no recovery, and a `read_committed`
  consumer saw that number of rows. Their values were not compared with the reference. The producer was at most 0.11 s late.

The hardware, the build, the jobs' settings and the order of the runs are those of the earlier measurement below. The scripts in
`bench/` are the same in both commits. Every run exited with status 0, and its virtual CPUs waited at most 0.14 s for the host's.

```sh
# Once, untimed, in the checkout of 256570b: the input files and the reference's rows.
.venv/bin/python -u bench/run_benchmark.py --binary build/lockstep --seconds 60 --seed 482617 --repeats 0 --directory ../bench-input
# Each run.
.venv/bin/python -u bench/run_benchmark.py --binary build/lockstep --seconds 60 --seed 482617 --repeats 1 --directory ../bench-input
PYTHONPATH=tools/servers python3 -u bench/run_kafka_job.py --binary build/lockstep --seconds 30 --seed 482617 --no-check
```

## Up to b051830

This compares the previous release, 256570b, with b051830, which has this release's bug fixes up to that commit. It measures the
fixes together, not one by one. **The output of these runs was not checked**: both benchmarks ran with `--no-check`, because the
reference engine takes minutes.

| Median of 3 runs | 256570b | b051830 | Ratio |
|---|---|---|---|
| Vireo from files, CPU-seconds per million events | 0.633 | 0.538 | 0.85 |
| Kafka to Kafka, CPU-seconds per million events | 1.709 | 1.797 | 1.05 |
| Kafka to Kafka, p99 commit delay from when the input closes a window, s | 10.94 | 11.07 | 1.01 |
| Kafka to Kafka, p99 commit delay from when the busy partitions do, s | 21.59 | 21.71 | 1.01 |

- From files, every run of b051830 used less CPU than every run of 256570b. The cause was not investigated, and each run lasts
  only 2 to 3 s.
- From Kafka, the median CPU cost is 5% higher, but lies within the range of 256570b (1.691 to 1.818). Three runs neither establish
  nor exclude a cost of that size.
- The first commit delay is within the range of 256570b. The second is 0.12 s higher, and the ranges do not overlap.

### Method

The hardware was an otherwise idle virtual machine on a shared host, with 32 cores of AMD EPYC (CPU family 25, model 1) and 125 GiB
of memory. Each commit was built in its own checkout:

```sh
tools/install_packages.sh build test
make CMAKE_OPTIONS=-DLOCKSTEP_BUILD_TESTS=OFF
tools/install_kafka.sh
tools/install_jdk.sh
```

The commits ran alternately, 256570b first, three times each and without a warm-up. One run is these two commands, and all exited
with status 0. The scripts in `bench/` are the same in both commits.

```sh
.venv/bin/python -u bench/run_benchmark.py --binary build/lockstep --seconds 60 --seed 731905 --repeats 1 --no-check
PYTHONPATH=tools/servers python3 -u bench/run_kafka_job.py --binary build/lockstep --seconds 30 --seed 731905 --no-check
```

In run 1 the virtual CPUs waited 58 s in total for the host's CPUs, and in each other run less than 4 s. It is included in the medians.

### Vireo from files

Scale 0.1, 12,003,065 events, 4 threads.

| Run | Commit | CPU-seconds per million events | Wall time, s | Peak RSS, MB |
|---|---|---|---|---|
| 1 | 256570b | 0.882 | 2.94 | 447 |
| 2 | b051830 | 0.584 | 1.92 | 408 |
| 3 | 256570b | 0.628 | 2.01 | 414 |
| 4 | b051830 | 0.538 | 1.69 | 423 |
| 5 | 256570b | 0.633 | 2.04 | 407 |
| 6 | b051830 | 0.529 | 1.74 | 401 |
| Ratio of the medians | | 0.850 | 0.853 | 0.986 |

### The main job, from Kafka to Kafka

200,000 events per second in 256 uncompressed partitions, 1 broker, 3 nodes of 2 threads and a checkpoint every 10 s. Every run
reported 6,000,811 events, 52,720 output rows, 21,902 late rows and no recovery. Lockstep's CPU time covers the job's whole 47 s,
including start-up and the wait after the input ends. The producer was at most 0.07 s late.

CPU is in CPU-seconds per million events. Commit delays are in seconds: the 99th percentile of the worst query, and the maximum. No
hourly window was emitted, so the delay of the hourly flush was not measured.

| Run | Commit | Lockstep CPU | Broker CPU | Delay from the input's close: p99, maximum | From the busy partitions': p99, maximum | Peak RSS, MB |
|---|---|---|---|---|---|---|
| 1 | 256570b | 1.818 | 9.22 | 11.41, 11.41 | 21.09, 21.09 | 550 |
| 2 | b051830 | 1.869 | 8.69 | 11.03, 11.03 | 21.68, 21.72 | 573 |
| 3 | 256570b | 1.691 | 8.34 | 10.93, 10.93 | 21.59, 21.62 | 552 |
| 4 | b051830 | 1.797 | 8.78 | 11.10, 11.10 | 21.74, 21.80 | 561 |
| 5 | 256570b | 1.709 | 8.74 | 10.94, 10.94 | 21.61, 21.62 | 554 |
| 6 | b051830 | 1.673 | 7.51 | 11.07, 11.07 | 21.71, 21.74 | 550 |
| Ratio of the medians | | 1.051 | 0.994 | 1.012, 1.012 | 1.006, 1.006 | 1.016 |

The broker's CPU time includes serving the producer.
