# Three comparisons with release 0.3.0, and two regressions

After a round of local tuning, three benchmarks ran on an otherwise idle virtual machine. Commits alternated. `vcpu_wait_s` is how long its
processors waited for the host's. None of the three shows a gain outside the noise.

## 1. Kafka job: 6c3857f0b24e (start) against da7a31a435f8 (candidate)

32 cores, AMD EPYC. No warm-up, three alternating runs each, 41,996,117 events per run.
Build: `tools/install_packages.sh build && make configure && ninja -C build lockstep`
Command: `PYTHONPATH=../candidate/tools/servers python3 ../candidate/bench/run_kafka_job.py --binary build/lockstep --rate 2000000 --seconds 21 --compression lz4 --idle-timeout-ms 1000 --directory /dev/shm --seed 920117; status=$?; grep -m1 'model name' /proc/cpuinfo; exit $status`

| Run | Lockstep CPU-s/M events | Brokers CPU-s/M | Peak RSS MB | p99 commit delay s (input closes the window) | Hourly flush s | Wall s | Host CPU-s | vcpu_wait_s | Check | Rows compared with one node / output rows | Rows compared with the reference |
|---|---|---|---|---|---|---|---|---|---|---|---|
| start 1 | 1.134 | 1.75 | 1991 | 14.69 | 12.39 | 91.156 | 629.77 | 2.73 | passed | 1775854 / 1775871 | 162822 |
| candidate 1 | 1.000 | 1.56 | 2288 | 16.83 | 3.02 | 67.489 | 572.75 | 3.75 | passed | 1740933 / 1775861 | 158474 |
| start 2 | 1.028 | 1.68 | 1995 | 13.79 | 11.77 | 68.213 | 591.25 | 5.07 | passed | 1775785 / 1775802 | 162815 |
| candidate 2 | 0.976 | 1.54 | 2467 | 15.97 | 3.43 | 65.457 | 531.54 | 0.50 | passed | 1750230 / 1775967 | 159659 |
| start 3 | 0.973 | 1.55 | 2027 | 13.83 | 11.54 | 66.287 | 562.09 | 1.29 | passed | 1775952 / 1775969 | 162843 |
| candidate 3 | 1.071 | 1.75 | 2445 | 15.96 | 3.25 | 67.650 | 593.88 | 1.93 | passed | 1743304 / 1775969 | 158781 |

Medians: 1.028 and 1.000, ratio 0.973, inside the start's range. Every candidate run logs the warning "reads a backlog with the timestamp type CreateTime" for several partitions.

## 2. File workloads: 6c3857f0b24e (old) against da7a31a435f8 (new)

32 cores, AMD EPYC; 4 threads; built as in 1. Three rounds, each old then new per workload. In the new checkout:
`python3 bench/run_benchmark.py --workload NAME --scale 0.1 --seconds 40 --seed 920231 --repeats 1 --directory /dev/shm/data --baseline-binary ../start/build/lockstep`

Six workloads had no reference output after the preparation step (timeout 170 s), and ran with `--no-check`. billing was not run.
The first seven workloads ran as one batch (vcpu_wait_s 0.01, 0.01, 0.03), the rest as another (0.01, 0.02, 0.07). Every batch exited 0. A run takes only 0.8 to 7 CPU-s.

| Workload | Old CPU-s/M events, runs 1-3 | New | Ratio of medians | Old peak RSS MB | New | Every row equals the reference |
|---|---|---|---|---|---|---|
| vireo | 0.685 0.692 0.795 | 0.701 0.660 0.719 | 1.013 | 369 380 369 | 378 368 366 | yes |
| interval-join | 0.563 0.561 0.605 | 0.604 0.683 0.638 | 1.133 | 292 282 281 | 292 286 302 | yes |
| nexmark-q7 | 0.506 0.489 0.558 | 0.498 0.496 0.591 | 0.984 | 565 562 567 | 561 566 560 | yes |
| temporal-join | 0.351 0.365 0.427 | 0.380 0.375 0.396 | 1.041 | 285 282 285 | 293 284 287 | yes |
| arrays-json | 0.867 0.921 1.102 | 0.919 1.043 1.038 | 1.127 | 260 281 293 | 292 277 304 | yes |
| nested | 1.857 1.917 2.174 | 1.818 1.945 2.190 | 1.015 | 160 163 151 | 163 166 160 | yes |
| over | 0.628 0.728 0.639 | 0.602 0.678 0.685 | 1.061 | 454 445 461 | 468 429 457 | yes |
| nexmark-q5 | 0.286 0.337 0.312 | 0.273 0.320 0.299 | 0.958 | 144 137 141 | 139 144 140 | not checked |
| nexmark-q8 | 0.311 0.372 0.384 | 0.314 0.356 0.353 | 0.949 | 132 136 131 | 138 137 136 | not checked |
| nexmark-q11 | 0.264 0.303 0.308 | 0.278 0.327 0.291 | 0.960 | 143 143 143 | 148 149 151 | not checked |
| window-join | 0.456 0.498 0.457 | 0.457 0.493 0.491 | 1.074 | 287 285 285 | 285 298 302 | yes |
| sessions | 0.586 0.630 0.701 | 0.627 0.634 0.614 | 0.995 | 529 646 689 | 534 529 533 | yes |
| csv | 0.141 0.147 0.133 | 0.134 0.142 0.120 | 0.950 | 137 139 143 | 143 142 144 | yes |
| avro | 0.109 0.132 0.132 | 0.104 0.132 0.122 | 0.924 | 146 145 148 | 149 148 149 | yes |
| arrays-avro | 0.825 0.933 1.089 | 0.790 0.898 0.967 | 0.962 | 340 359 333 | 372 397 415 | not checked |
| lag | 0.465 0.566 0.487 | 0.465 0.500 0.478 | 0.982 | 470 466 475 | 468 448 470 | not checked |
| array-agg | 0.275 0.293 0.300 | 0.262 0.256 0.287 | 0.894 | 240 243 239 | 232 238 235 | not checked |
| unshared | 1.210 1.474 1.530 | 1.241 1.394 1.542 | 0.946 | 422 436 446 | 444 446 413 | yes |

## 3. Profile-guided optimization: db65516a20d8 (start) against b8562c6eed21 (candidate)

32 cores, AMD EPYC. Build and command as in 1, with `--seed 920353`; 41,996,092 events per run. `grep -cE 'fprofile-(instr-)?use' build/build.ninja` prints 0 for the start and 871 for the candidate.

| Run | Lockstep CPU-s/M events | Brokers CPU-s/M | Peak RSS MB | p99 commit delay s (input closes the window) | Hourly flush s | Wall s | Host CPU-s | vcpu_wait_s | Check |
|---|---|---|---|---|---|---|---|---|---|
| start 1 | 1.214 | 1.72 | 2025 | 13.28 | 12.79 | 101.158 | 786.71 | 1.51 | passed |
| candidate 1 | 1.119 | 1.77 | 2067 | 15.16 | 11.82 | 73.049 | 646.83 | 5.23 | passed |
| start 2 | 0.977 | 1.54 | 2004 | 14.17 | 11.73 | 78.570 | 785.30 | 10.44 | passed |
| candidate 2 | 1.029 | 1.97 | 2124 | 12.42 | 12.06 | 80.989 | 770.32 | 11.56 | passed |
| start 3 | 1.042 | 1.62 | 2030 | 12.35 | 12.13 | 80.411 | 815.49 | 19.43 | passed |
| candidate 3 | 0.925 | 1.51 | 2028 | 12.03 | 11.87 | 74.108 | 676.05 | 0.61 | passed |

Medians: 1.042 and 1.029, ratio 0.988, inside the start's range. Wall time and host CPU include the brokers and the output check, so they are not the job's cost.


## Peak RSS: 2,445 MB against 1,995

The suspects were the longer queue of `d8d03673`, the owner's combiner and aligned checkpoints. Each got a temporary switch, and all variants read one live
topic at the same time: 2 million events per second for 21 s, on an idle 32-core EPYC of family 25. The output was not checked.

| Variant of `9865044f` | Peak RSS in two runs, MB | CPU, ns per event |
|---|---|---|
| Unchanged | 2,150, 2,440 | 1,454, 1,205 |
| Without the flow limits of `d8d03673` | 2,080, 2,120 | 1,426, 1,209 |
| Without the owner's combiner | 2,220, 2,540 | 1,515, 1,217 |
| Without aligned checkpoints | 2,210, 2,330 | 1,498, 1,201 |
| One thread on each node | 2,230, 2,150 | 1,429, 1,144 |
| One node of 3 threads | 1,240, 1,270 | 1,152, 956 |
| Release 0.3.0 | 2,010, 2,050 | 1,456, 1,229 |

The difference appears within the first 6 s, before most state exists, and stays because the allocator keeps freed pages for two minutes. The likely
reason is that live input comes in bursts: the cut waits 1 s for a sparse partition, and the backlog then fills the doubled queue.

That queue raises a cluster's rate on a backlog, so it stays. Two other holders of memory were removed instead:

- The Kafka client's buffer pool rounded each buffer up to a power of two, to which its padding added a quarter in the allocator. After a burst it kept up to
  128 MiB on each node that nothing else could reuse.
- Each Kafka sink kept, for each worker, the capacity of the largest batch that it had encoded.

## `interval-join`: 13% more

It did not recur. Nine runs of each binary on that machine, with seed 77123, had medians of 0.659 CPU-s per million events (0.624 to 0.727) for `9865044f` and
0.654 (0.567 to 0.688) for the release. A run takes 3 CPU-s, so three of them cannot resolve 13%.

## After these changes

The Kafka job again, with seed 931549 and one producer binary for both commits, on an idle EPYC of family 25. Every run passed its check. The new commit has
the changes of [distance-to-the-probe.md](distance-to-the-probe.md), and all others since `da7a31a4`.

| Commit | CPU-s per million events | Peak RSS, MB | `vcpu_wait_s` |
|---|---|---|---|
| `6c3857f0` | 1.207, 0.948, 0.992 | 2,059, 1,947, 2,092 | 8.0, 0.2, 2.9 |
| `015a8747` | 0.992, 0.895, 0.899 | 1,859, 2,035, 1,939 | 3.6, 3.2, 5.8 |
