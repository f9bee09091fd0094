# The buffer manager and radix-partitioned spilling

## Problem

State of 5 times the limit may cost twice the CPU. Vireo cost 4 to 5 times as much, and paged state about 30 times. Paging through
`operator new` also escaped the sanitizers and the simulator. It last runs at `095a643` ([spilling.md](spilling.md)).

All figures are single runs on a 32-core machine at a load of 30 to 90, where CPU times vary by a fifth. They exclude the generator.

## What is a page

| Option | Verdict |
|---|---|
| Hash tables in evictable pages, pinned for each batch | Not built. A batch touches nearly every page of a table, which is why heap paging was slow. |
| **Immutable pages, and reservations for tables** | Built. A table becomes pages through its snapshot, so a job that does not spill runs no new code for a row. |

A page has a CRC-32 for each 4 KiB, so that partial reads are verified too. That took 0.3 of Vireo's 52 CPU-s.

## Aggregates

A combiner already is the resident table of hot keys, and the log of its partials, divided by key group, already is a set of
radix-partitioned partial aggregates. So the two candidates differ in when a log is merged, and in who keeps memory. Vireo for 15 s at
scale 1 on 4 threads and 128 MiB took 14.5 CPU-s without a limit:

| Variant | CPU-s | Written, GiB |
|---|---|---|
| **Hot keys resident; a log is merged when it is due or has 4 times the state's size** | 42.6 | 3.1 |
| Merged at a quarter of that size, about when the former design loaded it | 58.1 | 3.7 |
| Merged only at firing | 52.7 | 3.0 |
| No resident hot keys: combiners flush at every step | 49.4 | 4.7 |
| Combiners get 90% instead of 60% of the resident memory | 43.4 | 2.9 |

The target is missed, and I had wrongly expected the logs to be the whole cause. With all state resident and only the small epochs and
reads of that limit, the job took 42.5 CPU-s against 19.0. Three times the memory for epochs gave 42.4, for reads 39.0, and for both 29.1.
Their shares were then about doubled. At a limit of 256 MiB the job takes 32.

The rest is flat. Of 34 extra CPU-s, about 4.5 were locks and wake-ups, 3.5 each key lookups, the allocator and file I/O, and 2
encoding. Each partial is logged once for each of up to 18 consumers. Logging it once before that fan-out was not built.

| Change | Effect |
|---|---|
| Divide a fragment when a load overflows; encode logs without a gather; spill by input for each byte | 30 s of Vireo: 163 to 134 CPU-s; not measured apart |
| Purging the allocator at 112% of the limit, with shares that were too large | 75 CPU-s against 47 without purging |
| jemalloc's `lg_extent_max_active_fit:64`, or decay times of 200 and 1,000 ms | No lower RSS; dropped |
| Unordered input in batches of 6,000 rows, not a whole flush | RSS 158 to 144 MiB, 3.5 to 2.9 GiB written |
| No tasks for a shard that waits for a load slot | 43.1 to 40.7 CPU-s |
| Larger log buffers, merged small pages, and checkpoint blocks of 512 KiB; each page and block has several hundred bytes of metadata | 90 s of Vireo: about 300 to 263 CPU-s, RSS 161 to 152 MiB; not measured apart |

## Distinct sets

Making each value a group, as for other windows, does not work for sessions, whose bounds depend on all of a key's rows. A large set's
values instead move into a run, which is partitioned by their hash, and the set keeps one value that refers to it. Merging slices and
bridging sessions then need no change, and neither does the order of first occurrence. The operator finds large sets in its own snapshot,
which has each with its key. One session with 561 MiB of values took 1.9 times the CPU, against 33 times with paging.

Runs are not compacted, so a value takes disk space once for each run that has it. One set is reduced in a single step of firing.

## Reference subtrees

A stage must emit each row at its exact step, so its input cannot be logged. It spills single keys instead, in pages by fire time, with a
hash index in memory. The keys of one fire time are still loaded together.

Nothing replaces paging for one `LISTAGG` result, which must reach its consumer as one string, or for one key of a reference operator.

## Input

| Input, at 128 MiB | Cause | Before | After |
|---|---|---|---|
| 10,000 gzip files | 13 KB for each file: empty deques, an unused buffer, split paths, a finished lookahead reader | 212 MiB | 151 MiB; 145 with zstd |
| 4,096 Kafka partitions with lz4 batches of 50 KB | Only a request's first partition gets a batch above its limit, so each needed a request to learn its size | 187 s, 69 MiB | 5 s for twice the batches with a third of the content each, 108 MiB |
