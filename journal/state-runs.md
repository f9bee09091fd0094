# Point lookups in large state: immutable runs or RocksDB

## Problem

A spilled deduplication or join logs its rows and loads a whole partition to answer them. At 2 million events per second
its output was 128 s behind after 137 s. Billing needs a billion ids on 8 cores at that rate, which is 4,000 ns of CPU per
event for the whole chain; at most 4 bytes stored per byte of new state; and a new owner that answers within 3 s.

**Choice: our own runs.** Against the best RocksDB configuration they need 6.8 times less CPU for deduplication and 4.5
times less for the join. RocksDB exceeds the chain's CPU budget in the deduplication alone. It writes 25% fewer bytes for the join.

## Method

The programs are in [experiments/state_runs](../experiments/state_runs/README.md). Both stores are behind the same mutable
table, and receive the same sorted flushes (256 per TTL) and sorted probes (batches of 4,096 events). Both have 16 filter
bits per key, checksummed 4 KiB pages, a 4 MiB cache, no compression, synced files and `O_DIRECT`.

| Workload | Events | Live state at a TTL of 8.4 million events |
|---|---|---|
| Deduplication | Random ids of 24 to 40 bytes. 5% are retries, a fifth of them Zipf over 1,000 hot ids. | 8.0 million ids, 305 MiB |
| Interval join | 95% are bids with 32 bytes of payload, about 4 per auction id; 5% are wins that probe. 0.5% of both are Zipf over 100,000 hot ids. | 8.0 million rows, 547 MiB |

80% of the ages of retries and wins are log-uniform up to the TTL, and 20% uniform up to 1.25 TTL. These shares are
assumptions. The sizes were chosen for a memory budget of 32 MiB, which is measured and not enforced. The second TTL is
timed, with merges and expiry running. Every probe's match count and order-sensitive digest of times and values is compared
with an oracle in the timed run. None differed. Two injected faults (no expiry test; skipping a key's first page) were both detected.

## Result

An otherwise idle 32-core AMD EPYC virtual machine with ext4 on virtio, seed 7. The designs alternate three times; a
design's two workloads run concurrently, on one operator thread each. Median (range):

| | Deduplication: runs | RocksDB, tiered | Join: runs | RocksDB, tiered |
|---|---|---|---|---|
| CPU per event, ns | **748** (665–1,027) | 5,092 (5,056–5,341) | **619** (552–853) | 2,798 (2,770–3,114) |
| Of which probes; flushes and merges | 336; 293 | 3,265; 1,723 | 172; 377 | 1,699; 1,066 |
| Wall time per event, ns | 1,369 (1,241–2,134) | 7,160 (6,866–7,498) | 1,259 (1,134–1,924) | 4,618 (4,521–5,971) |
| Filters and indexes per live entry, bytes | 2.62 | 2.79 | 0.85 | 0.92 |
| Peak RSS, MiB; per live entry, bytes | 32; 4.1 | 55; 7.2 | 19; 2.5 | 29; 3.8 |
| Bytes written per byte of new state | 3.34 | 4.62 | 3.15 | **2.37** |
| Files at the end, MiB | 339 | 468 | 574 | **431** |
| New owner of a quarter: MiB read to open | 4.5 | 34.5 | 2.1 | 5.9 |
| Time to open, ms | 7.1 (5.0–11.9) | 32 (31–52) | 2.7 (2.3–3.2) | 7.8 (5.8–8.0) |
| First batch after that, ms | 3.1 (2.8–4.7) | 15 (14–15) | 1.9 (1.6–2.2) | 12 (8–15) |

The new owner reads from local disk with empty caches. A run's filter block is monotonic in the hash, so a hash range is a
byte range of the filter. RocksDB loads whole filters.

## Every option

Single runs with seed 1 on a shared machine of the same type at a load of 13 to 30. CPU differences below 25% are noise
there; byte counts are deterministic, except with RocksDB's automatic compaction. Figures are for deduplication, with the
join's in parentheses. Each row changes only what it names.

| Option | CPU, ns per event | Bytes read per event | Write amplification | Metadata bytes per entry | Peak RSS, MiB |
|---|---|---|---|---|---|
| Runs: fan-in 8, merged twice | 966 and 1,053 (852) | 235 (260) | 3.34 (3.15) | 2.62 (0.85) | 31 (20) |
| Fan-in 4, merged three times | 1,088 | 264 | 4.45 | 2.61 | 30 |
| Fan-in 16, merged once | 1,189 | 255 | 2.23 | 2.23 | 30 |
| 12 filter bits | 1,249 | 405 | 3.30 | 1.99 | 27 |
| 20 filter bits | 920 | 197 | 3.37 | 3.24 | 36 |
| One read at a time | 1,992 (1,586) | 235 (260) | 3.34 (3.15) | 2.62 (0.85) | 34 (18) |
| Batches of 64 events | 1,540 | 235 | 3.34 | 2.62 | 31 |
| A cache of 1 GiB, filled by reads | 1,076 | 168 | 3.34 | 2.62 | 1,055 |
| No retries | 769 | 140 | 3.34 | 2.61 | 31 |
| 1% retries and 20 filter bits | 767 | 123 | 3.37 | 3.23 | 38 |
| 32 million ids, flushes 4 times as large | 1,067 | 237 | 3.33 | 2.61 | 102 |
| RocksDB, tiered | 5,141 (2,684) | 249 (221) | 4.62 (2.37) | 2.79 (0.92) | 52 (30) |
| Tiered, Ribbon filters | 6,881 | 244 | 4.58 | 1.99 | 85 |
| Tiered, 32 million ids, flushes 4 times as large | 5,825 | 244 | 4.60 | 2.80 | 183 |
| Universal compaction with an expiry filter | 6,376 (3,742) | 392 (377) | 7.26 (3.86) | 4.21 (1.48) | 147 (73) |
| Leveled compaction with an expiry filter | 10,270 (5,627) | 684 (659) | 14.7 (8.05) | 2.62 (0.86) | 63 (47) |

With 32 million ids a new owner opened in 17 ms after reading 18 MiB, and RocksDB in 144 ms after 141 MiB. The default TTL
ends with 4 runs, the minimum. `ttl=9404416` ends with 17: opening and the first batch took 11 + 11 ms against 49 + 21 ms,
the files were 1.23 and 1.70 times the live state, and CPU was 939 against 4,071 ns.

**RocksDB's tuning** (Debian's 7.8.3): files from `SstFileWriter` are ingested by link, so there is no memtable or log.
Probes are sorted `MultiGet` calls; filters and indexes stay in memory; blocks are page-aligned. Checksums are XXH3, because
the library contains no CRC32 instruction. A join key's rows are one merge operand. "Tiered" imposes our policy through
`CompactFiles` and `DeleteFile`, and beats both of RocksDB's own policies, which rewrite entries to expire them.
The library has no io_uring, so it reads one page at a time. That explains only part of the gap: under the same restriction
runs still need 2.6 (1.7) times less CPU. A profile of a smaller run is flat; no symbol exceeds 9%.
Not tried: partitioned filters or one instance per key group, which should reduce a new owner's reads; a shorter hash
prefix than 8 bytes; prefix iterators for the join; our own build of a newer version.

## Roofline

Unit costs are medians of `measure_roofline` on the idle machine, in CPU time. Counts are per event, for this merge policy.

| Work | Unit cost | Deduplication | Join |
|---|---|---|---|
| One filter cache line in each of 11 runs on average | 10 ns from DRAM | 11: 110 ns | 0.55: 6 ns |
| Random page read at queue depth 128, with checksum | 3,700 ns | 0.038: 139 ns | 0.029: 107 ns |
| Sequential write | 232 ns per KiB | 127 B: 29 ns | 216 B: 49 ns |
| Sequential read for merges | 215 ns per KiB | 81 B: 17 ns | 142 B: 30 ns |
| Three key hashes; checksums of sequential pages | 2.6 ns; 105 ns | 13 ns | 17 ns |
| Roofline | | **308 ns** | **209 ns** |
| Runs; RocksDB, as multiples of it | | 2.4; 17 | 3.0; 13 |

Most of the headroom is in flushes and merges: 293 and 377 ns, against 60 and 95 ns for their I/O and hashing. They sort,
decode and copy one entry at a time, and were not profiled.

Extrapolated to 2 million events per second, not measured:

- **CPU.** Both operators' state takes 1,370 of the 4,000 ns; with RocksDB 7,890.
- **The disk is the tighter limit.** They need 133,000 random reads and 690 MB of writes per second. One thread got 80,000
  to 127,000 reads, or 1.3 GB of writes. The reads depend on the assumed ages of retries and wins.
- **Memory.** A billion ids need 2.6 GB of filters and indexes; 7.2 billion need 1.2 GB on each of 16 nodes.
- **A lost node of 16.** Each survivor fetches 80 MB of the deduplication's filters. Until the pages are local, the lost
  range needs 8,300 store requests per second, or 250 in flight at 30 ms of latency.

## Wrong guesses

- I expected a synchronous direct read to cost 5 to 10 µs of CPU. It costs 34 to 54 µs on this virtual machine, against 3.4
  to 4.5 µs in a batch of 128. Batched reads alone halve the total CPU; on bare metal they may gain less.
- I expected runs to write fewer bytes in both workloads. They repeat the key in each row of the join, and RocksDB's lists do not.
- I expected both designs to fit 32 MiB, because their filters are equally large. RocksDB's peak is 33 MiB above its
  metadata, and Ribbon filters raise the peak although they are smaller. Filter construction is the suspected cause.
- I expected RocksDB to read only its filters and indexes when it opens. It reads about twice that; the cause was not investigated.
- I planned for 3 µs per event in RocksDB's deduplication. Its probes alone take that.

## What to build

[runs-in-operators.md](runs-in-operators.md) records what was built.

1. Keep the page format, the filter, the batched reads, and merges of runs that are adjacent in time, up to a quarter of the TTL.
2. Store a key once per page, with its rows. Use variable-length sizes and allow entries larger than a page. Checksum the
   filter and the index by page, so that a range of them can be verified; the prototype checks only data pages.
3. Use 20 filter bits if memory allows. At 16, false positives are over a third of the deduplication's page reads.
4. Merge in the background, and overlap one batch's reads with the previous batch's work. The prototype waits for the disk for half of its wall time.
5. Keep the page cache small: 256 times the size saved no CPU.
6. Checkpoints every second give 3,600 flushes per hour. That means about 60 runs, or a third merge, which measured 4.45
   bytes per byte and misses the target. Try keeping an intermediate tier on local disk only, while the manifest names its inputs.

## Proposed state interface

Only appending, and probing from a minimum time, were prototyped. The rest is a design.

```cpp
// An entry is (key, subkey, sort_time, sequence, expiry_time, value). Runs are sorted by (hash(key), key, hash(subkey),
// subkey, sort_time, sequence). Key groups are the top bits of hash(key). Filters cover (key, subkey).
// The caller derives `sequence` from the row's order key, so that no result depends on flushes, merges or ownership.
enum class StateKind {
  kAppend,   // Entries never change. A run is retired once its greatest expiry_time has passed.
  kReplace,  // The greatest sequence of a (key, subkey, sort_time) wins, and may be a tombstone. Only the oldest run can
             // be retired, and only a merge that includes it drops tombstones or expired entries.
};

struct ProbeBatch {  // Columns, with one row for each probe.
  KeyColumn keys, subkeys;
  TimeColumn min_sort_times, max_sort_times;
  TimeColumn clocks;    // An entry is visible if its expiry_time is greater.
  Selection selection;  // kAll, kFirst or kLast.
};

// The state of one StateId in one shard. Not thread-safe.
class KeyedState {
 public:
  // Starts the page reads and pins their runs. It may precede the previous batch's Write.
  PendingProbes StartProbes(const ProbeBatch& probes);
  // Sees every earlier Write. The cursor yields chunks of bounded size, in (sort_time, sequence) order for each probe.
  // The operator resolves dependencies between the rows of one batch.
  MatchCursor FinishProbes(PendingProbes pending);
  void Write(const EntryBatch& entries);
  // No later probe has a clock below `min_clock`.
  void AdvanceExpiry(int64_t min_clock);
  // Freezes the mutable table. Returns the runs added and retired since the last call. Deletes no object.
  StateEdit CreateSnapshot();
  // A slice is (object id, hash range). Adding one reads its part of the filter and the index; pages follow on demand.
  void AddRange(HashRange range, std::span<const RunSlice> slices);
  void RemoveRange(HashRange range);
};

// Entries (time, key, payload) in runs sorted by (key group, time), because hash order cannot answer "what is due".
// It has the snapshot and range methods of KeyedState.
class TimerQueue {
 public:
  void AddTimers(const TimerBatch& timers);
  TimerCursor PopDueTimers(int64_t watermark);
};
```

| Operator | State | Probe |
|---|---|---|
| Keep-first deduplication | `kAppend`: the id, expiring with the TTL. Candidates that wait for the watermark are timers. | `kFirst`; write if absent |
| Interval join | `kAppend` for each side, by row time. An outer side also has timers, and `kAppend` match markers instead of a mutable flag. | `kAll` within the bounds; a due row probes its marker |
| Temporal join | `kReplace`: versions by version time. Left rows wait as timers. A timer writes tombstones for superseded versions. | `kLast` up to the row's time |
| OVER | `kReplace` accumulators. Frame rows are `kAppend` for RANGE and `kReplace` for ROWS. Pending rows are timers. | `kLast`; `kAll` for rows that leave the frame |
| DISTINCT sets | `kAppend`: the group is the key, the value the subkey, the slice the sort time; it expires with its last window. Counts stay in the window tables. | `kFirst` within the window; count if absent |

Open design questions:

- An interval join row's eviction time depends on its key's timer, and a probe also evicts rows (`interval_join_core.h`).
  Each bid may therefore need a probe of a `kReplace` record for its key. The join workload has no such probe, so its cost
  could rise to the deduplication's or above. Settle this before porting the join.
- One large DISTINCT group has one key hash, and would fill one filter block. Select the block by the key group's bits
  followed by the hash of (key, subkey), and add the subkey's hash to the page index.
- `kReplace` without a TTL needs merges by size, and the bound on write amplification does not carry over.

## Not measured

An object store or its latency; more than 32 million keys; several operator threads on one disk; compression; the in-memory
operators on these workloads, so the target of twice their CPU is open. `O_DIRECT` bypasses the guest's page cache, but the
host may cache the virtual disk. At the default size the filters can fit the 32 MiB L3 cache; at 32 million ids they cannot.
