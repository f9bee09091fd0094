# Putting the operators on immutable runs

## Problem

[state-runs.md](state-runs.md) chose runs over RocksDB for appended entries. It left open how an operator's mutable state fits them, how
filters fit a memory limit, and what checkpoints every second do to the number of runs.

## The mutable table stays the operator's

| Option | Verdict |
|---|---|
| One generic table of encoded entries, as proposed | Not built. Small state would pay for encoding and a second lookup, and every stored block would need a migration. |
| Flush at each checkpoint | Not built. It gives 3,600 runs an hour, and a third merge, which the prototype measured at 4.45 bytes per byte. |
| **The operator's present table and blocks, flushed at 64 MiB or under pressure** | Chosen. Small state runs the same code as before. Old checkpoints are just large tables, which flush while they are restored. |

The price is that an entry which a checkpoint meets in the table is stored once more. The shared part is `KeyedRuns` and `RunQueue`.

Merges run in the operator's task, one output segment for each step, paid for by new rows. A step moves the lowest hashes of eight runs to
the output, so a snapshot between two steps is consistent and a merge needs no extra space. The prototype's advice, a background thread,
would have needed its own backpressure, and was not tried.

## The interval join's timers

The open question was whether each row must probe a mutable record of its key's timer. It need not:

- Until its own expiry time a row can only match, and a match is an appended mark. Evictions, deferrals and ids happen later, and only
  to a row that its key's timer keeps longer. Such rows, and those that may need padding, return to the table through a queue at the moment
  at which probes cease to see them. Each row is thus visible in exactly one structure, and nothing in a run is ever replaced.
- A key's timer changes a new row's eviction only if the key has a later row. Most rows are in order within their key, so they probe only
  for later times, which the runs' time ranges answer.

Considered and not built: loading copies of rows into the table and writing back changed ones, which needs replacement and a set of loaded rows; and
keeping rows in arrival order with only an index in the runs. The second writes wide rows once, but a match takes two reads, and a billion rows are 250,000 blocks in each snapshot.

## Filters under a memory limit

State of 8 times a limit of 128 MiB leaves 6.4 filter bits for each id. Single runs on a 32-core machine at a load of 50 to 150, where CPU times
are about twice those of an idle one; 20 to 21 million ids of 32 bytes, 2 threads, the page cache not dropped.

| Option | CPU, ns per event | Peak RSS, MiB |
|---|---|---|
| Halve a filter by folding adjacent blocks; 0.6% duplicates instead of 5% | 6,320 | 139 |
| Drop lanes instead, and size the table by free memory (not timed separately) | 3,960 to 4,031 | 132 to 137 |
| That, with 70% of the budget for filters and no cached blocks. Rejected. | 3,752 | 144 |
| **That, with segments of a 48th instead of a 128th of the budget, and a vector lane mask** | 3,634 | 131 |

A lane takes 2.5 bits and passes a third of absent keys, so any number of lanes is nearly optimal: by calculation 11% at 5 bits, against 18% after two folds.
Small runs keep more lanes than large ones.

## Results

The same loaded machine and single runs, so these only steer. A generator job with ids of 32 bytes and a checkpoint every 2 s. 5% of the deduplication's events
are duplicates of uniform age; 5% of the join's are probes over 10 minutes. Only the row counts were compared. "Before" is commit `776b9b40`.

| Job; its state before | Limit | CPU before, ns per event | With runs | RSS before, MiB | With runs |
|---|---|---|---|---|---|
| Deduplication; 41 MiB, 3 alternating runs | 16 GiB | 959 to 1,075 | 1,023 to 1,093 | 161 | 163 |
| Deduplication; 1,047 MiB | 16 GiB | 689 | 985 | 1,352 | 1,408 |
| | 256 MiB | | 1,860 | | 237 |
| | 128 MiB | 1,834, with 0.6% duplicates | 3,634 | 123 | 131 |
| Join; 47 MiB, 3 alternating runs | 16 GiB | 1,054 to 1,117 | 1,056 to 1,186 | 200 | 197 |
| Join; 1,253 MiB | 16 GiB | 818 | 981 | 1,541 | 1,106 |
| | 128 MiB | 9,716 | 1,225 | 169 | 128 |

- The join meets the target of twice the CPU at 10 times the limit, with the page cache's help.
- The deduplication **misses** it at 128 MiB, and there takes twice the CPU of the old mechanism, which answered late and in bulk. The profile is flat. Its filters have
  a third of their bits, its runs have 3 merges, and its 84,000 waiting rows do not fit the table, so they pass through the queue and are probed twice.
- State that fits into memory but exceeds 64 MiB for each shard costs 1.2 to 1.4 times as much as before. That buys the lazy restore.
- With a checkpoint every 200 ms and no spill, the deduplication wrote 2.53 GB in 142 checkpoints: 2.6 bytes for each byte of its runs, and 4.0 for each byte of an id.
  The join wrote 2.2 for each byte of its peak state in 115. `keyed_runs_test.cpp` asserts at most 4 over 1,024 flushes with expiry.

## Wrong guesses and faults found

- I reused the join's old threshold for moving to pages. With filters in half of the budget it flushed at 256 KiB, so 20 million ids went through four
  merges, and 4.7 GB were written for 1.1 GB of state.
- A row returned for padding while its match was still in the list of untested pairs, and was padded although it had matched. The equivalence
  tests found it at once. Pairs are now tested before a row of their time returns.
- A deduplication's key blocks include the keys of waiting rows. A flush in the middle of a restore takes those for emitted keys, so restoring the row revokes that entry.
- I assumed that only compute tasks wait for concurrent store reads. A restore of the temporal join does too, and so can the snapshot of a split. In the
  simulator that wait never ended. It now sleeps through `Environment`.

## The temporal join against 0.3.0

One run at 128 MiB had cost three times the CPU of `9865044f`, where a chained temporal join spilled by partition. That commit was not timed again. These are CPU-seconds of the `temporal_join` query of
`large_state_jobs.py`, with 598,611 events, 600,000 possible keys of 250 bytes and 2 threads. They are single, simultaneous runs on a loaded machine, all with equal rows.

| Memory limit | 0.3.0 | With runs |
|---|---|---|
| 4 GiB | 1.75 | 1.79 |
| 512 MiB | 7.38 | 7.25 |
| 256 MiB | 8.99 | 9.18 |
| 128 MiB | 16.7, of which 3.5 in the kernel | **21.3**, of which 7.7 in the kernel |

The regression at 128 MiB is not fixed. With a million events and 300,000 keys of 100 bytes, neither binary finished in 30 s at that limit. That profile is led by reads of single blocks from the spill file: the kernel's copy has 10%,
the checksum 6% and `Page::PinIfResident` 4%. From reading, a key is loaded when a row arrives, when that row is due and when its timer is due, if a flush lies between them. Not tried: loading a left row's
key only when it is due, and flushing only the keys without due work.

## Next

1. The temporal join now uses runs in which a key's last entry wins, and `PagedMap` is deleted. It passed its memory tests and 300 simulated schedules of its cases. At a limit of 16 MiB it once took
   13 CPU-s for 160,000 events, which was not traced. The suspected cause is that up to 1,024 left rows return before they are due, and are flushed again.
2. Measure on an idle machine, from disk: `make bench-scale BENCH_OPTIONS='--only spill --spill-job deduplication --spill-job interval_join
   --spill-key-size 30 --spill-limit 1024 --spill-ratio 10'`. Reads overlap through `POSIX_FADV_WILLNEED`; the prototype's io_uring was not compared with that.
3. Measure a restore at 30 ms of store latency, the delay of results, a billion keys, and the stored bytes over 1,000 checkpoints.
4. A deduplication that is short of memory could probe once, when a row fires, and merge with a smaller fan-in.
5. Each flush and merge step visits all segments of its shard (`FinishChange`), which dominates at limits of a few MiB.
6. DISTINCT sets and OVER are not ported.
