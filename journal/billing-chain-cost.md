# The billing chain's cost

## Problem

The chain had never been timed with its TTL. The target is 2 million bids per second on 8 cores with a billion keys. **That size is still unmeasured.**

## Profile

Shares of one local run of 36 million bids, after the first two changes below.

| Work | Share |
|---|---|
| Interval joins: flushes; new rows and probes; padding | 15%; 13%; 6% |
| Deduplication: copies of its growing row store; flushes; the rest, without key lookups | 7%; 5%; 8% |
| Ranking, sorting and holding derived rows, once for each join | 11% |
| Checkpoints | 10% |

## Changes

They were timed only together.

| Change | Evidence, from profiles on a loaded machine |
|---|---|
| Sort ranks by words after their common prefix | `memcmp` and the sort had 7.3%; the new sort has 3.5%. |
| Reuse the preceding row's timeline entry and run; no map of timers for rows in order; prefetch keys | `memchr` had 3%, and that map 1.2%. |
| Reserve the deduplication's rows after a compaction | 5.3% before; not profiled afterwards. |
| Recompute a shard's run totals once in several merge steps | For limits of a few MiB. Not measured. |

Three alternating runs on 8 cores of an idle AMD EPYC machine: `bench/run_billing.py --rate 1000000 --seconds 30 --ttl-seconds 16 --memory-limit 40GiB`, with up to 78 million keys.
All six gave one digest of 1,629,585 rows. A run of 2 million bids from files, without the TTL, equalled the reference.

| Commit | CPU-s per million bids, without the generator's 0.18 | Million bids per second |
|---|---|---|
| `1f48494c` | 5.00 (the machine's first run), 3.24, 3.58 | 1.26, 2.06, 1.86 |
| With the changes | 3.08, 3.02, 3.27 | 2.09, 2.15, 1.96 |

The two later pairs show a gain of 7 to 9%, which is less than the range of the first commit's runs.

## What failed

I ran four larger measurements at once on a machine with 78 GB of free disk, and the disk filled.

| Measurement | Outcome |
|---|---|
| 216 million bids with a TTL of 90 s | The job failed, probably for lack of space. Its log was not kept. |
| Deduplication with 10 times its memory limit | Failed for lack of space. |
| `run_recovery.py --billing-ttl-seconds 100 --rate 500000`, 5 nodes | A kill at 153 million keys paused commits for 27 s. The full disk may have caused that; the output was not checked. At a million keys it was 0.5 s. |
| Flink with RocksDB on 2 million bids | No result in 200 s, which included its installation and the reference's run. |

A key takes about 75 bytes, so a billion need 75 GB in the store and as much again for spilled and local copies. Give each measurement a machine of its own.

## The kill at a smaller size

Single runs of `run_recovery.py kill` on five nodes of one shared 32-core machine, with unchecked output. **They neither reproduce nor explain the 27 s.**

| Options | Outcome |
|---|---|
| `--billing-ttl-seconds 50 --rate 300000 --parallelism 2`, at `042f7911` | A pause of 1.3 s at 42 million keys |
| `--billing-ttl-seconds 65 --rate 500000` | Stopped at its disk quota after a minute, without a measured pause |

The second run's last 39 checkpoints wrote 0.3 to 1.1 GB each and took 0.5 to 1.9 s, so the store was nearly always busy without any fault. A restore and the replayed input
compete for that one disk, which is a second possible cause beside its lack of space.

## Next

1. Repeat the kill at 153 million keys alone. Runs are not preloaded, so the 27 s may be real.
2. From reading: each checkpoint writes all rows that wait in the deduplication again, which is 4 s of input.
3. Both joins rank, sort and store the same bids, and the LEFT join writes each twice, by hash and by time.
4. The delay that the daily COUNT(DISTINCT) causes is unmeasured.
