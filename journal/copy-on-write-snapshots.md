# Copy-on-write snapshots

A checkpoint waited while each operator exported its changed groups, for up to 700 ms with Vireo's sessions.

| Option | Result |
|---|---|
| Share pages, and copy one before a write | Not built. Keys arrive in random order, so the first epoch would copy nearly every page on the data path and double the state. Records also point to strings and sets, which a page copy does not protect. |
| One lock around the operator, taken by the exporting thread | Not built. A busy shard holds it nearly always. |
| **Pin slots in a bitmap; whoever needs a record first exports it** | Built. The operator exports only the records that it touches before the other thread reaches them. That covers heap objects too, and the stored format is unchanged. |

Vireo for 30 s at scale 1 with a checkpoint every 2 s, as a backlog, on a 32-core machine that other work saturated:

| | Exported at once | Pinned |
|---|---|---|
| Three longest `Operator::Snapshot` calls, 3 threads, one run each, side by side | 307, 316, 374 ms | 18, 26, 41 ms |
| `max_barrier_delay_ms` of those runs | 777 | 366 |
| Their CPU-seconds, with the generator, and peak RSS | 63.4, 865 MiB | 63.3, 874 MiB |
| `max_barrier_delay_ms`, 4 threads, two alternating pairs with equal output | 420, 378 | 266, 255 |
| Their CPU-seconds without the generator | 43.9, 37.7 | 41.8, 40.2 |
| Their peak RSS, MiB | 852, 861 | 959, 878 |

I had expected the barrier delay to fall as far as the snapshot time. It also counts the epochs queued ahead of the cut and the
flush of the combiners, which were not measured apart, so the target of 50 ms is still missed on a backlog.

A pinned snapshot keeps memory alive that no budget covers, so it is used only while state is below half of its share.

A table first held its pinned slots by a weak pointer. A failed `lock()` is a relaxed load, so a separate counter had to order
the operator's writes after the snapshot's reads. `PinnedSlots` now has a completion state, which its last block sets when it is
stored or abandoned.
