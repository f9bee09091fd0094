# The baseline, and the first measurements on a quiet machine

The tag `baseline` is commit `1ae1e1b57402`, from before the tuning that it is compared with here. The machine and the
method are in [docs/performance.md](../docs/performance.md).

## Vireo against the baseline

Scale 0.1, seed 584213, 17,997,908 events, 4 threads, in alternating runs. Each gave the reference's 1,304,193 rows.

| Commit | CPU-s per million events, in run order | Median wall time | Peak RSS | State per group |
|---|---|---|---|---|
| `baseline` | 0.666, 0.684, 0.719 | 3.55 s | 770 MB | 75 B |
| `1af9638` | 0.562, 0.637, 0.718 | 3.31 s | 655 MB | 73 B |

The median fell by 7%, but the newer commit's own range is 28%, and the worst runs are equal. Other measurements ran on
other cores at the time. Tuned Flink cost 70.0 on the same input, not the 90 that the target of 150 times assumed.

## The worst workload: Nexmark q7

q7 cost 18.9 against Flink's 8.0. It is an interval join of bids with their own windowed maximum, and an interval join over
derived rows ran whole on reference operators. `CompareKeys`, under the join's ordered maps, was half of the profile.

| Option | Result |
|---|---|
| Speed up the reference's join | Not built. It must stay obviously correct, and removing the comparisons gains at most a factor of 2. |
| Run the inputs on reference operators, record the sequence of their rows and watermarks, and replay it into the native join | Chosen. It is exact by construction, for inputs with one scan each. |
| Also run the aggregate natively, and insert its rows before the watermark that fired them | Not built. The serial operator would have to wait for rows beyond the cut. It is the remaining headroom. |

By itself the change took 270,000 events from 4.84 to 0.89 CPU-seconds on a loaded machine. On the quiet one q7 went from 18.9
(2.7 million events, one run) to 1.58 (4.5 million, three runs). `explain` still reports the query as a reference one.

## What failed

- The first attempt at Vireo timed out before Lockstep had run. The reference needs 338 s for scale 0.1 on 14 cores and 234 s on 18, far more
  than was guessed, and Flink was queued behind it.
- Nested records were profiled and left alone. The object loop has 22%, string decoding 14%, and no other function 5%, so no
  single change approaches the factor of 4 that the target needs.
- Subtracting Flink's start-up is noisy when runs share cores: it measured 19 to 73 CPU-seconds for single queries.

## A fairer cost for the JVM engines

Subtracting a separate start-up run left JIT compilation in Flink's figure, and touching a fresh heap took 10 to 60 CPU-seconds
at random on these virtual machines. Each JVM now reports its CPU time at the first record, and a run on a third of the input
is subtracted as well. The light workloads' inputs were doubled. Flink's figures moved both ways: Avro from 4.6 to 1.9 and q8
from 4.8 to 2.9, but q5 from 2.7 to 5.8 and Vireo from 70 to 88. Two engines ran at a time in that measurement.

## Two measurements on the same machine type

Commit `5fa2a6f` ran beside the other engines on a quiet host, without checking its output. Commit `afa9bc1` ran an hour later,
checked and alternately with the baseline, on a host that made the virtual CPUs wait 3 to 9 s per round of Lockstep's runs,
against under 1 s per round before (6 s with Flink on Vireo). The second is the published one, and it was not repeated.

| Workload | `5fa2a6f` | `afa9bc1` | `baseline`, beside `afa9bc1` |
|---|---|---|---|
| `vireo` | 0.531, 0.515, 0.513 | 0.513, 0.642, 0.828 | 0.592, 0.848, 0.701 |
| `unshared` | 1.170, 1.179, 1.189 | 1.163, 1.856, 1.765 | 1.174, 1.230, 1.316 |
| `nexmark-q5` | 0.241, 0.211, 0.231 | 0.231, 0.255, 0.233 | 0.216, 0.218, 0.223 |
| `nexmark-q7` | 0.422, 0.480, 0.427 | 0.641, 0.567, 0.470 | |
| `window-join` | 0.441, 0.437, 0.489 | 0.707, 0.507, 0.449 | 0.606, 0.390, 0.411 |

The best runs of the two commits are close, which suggests noise rather than a regression between them, but does not show it.
q5 and the window join were slower than the baseline in every round, by 4 to 17% and 9 to 30%. The cause was not looked for.
