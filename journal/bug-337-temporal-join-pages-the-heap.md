# Bug 337: a temporal join that can spill pages the heap

Found by the tester of the fixes to the engine. It is a regression of 92ba7b60: commits 256570b and 6cdd2df do not have it.

**How it showed.** With one thread and `--memory-limit 256MiB`, a temporal join with one version for each of 300,000 keys warns that its state
"cannot spill". With 3 million keys it paged 213 MiB and took 114 and 97 s on an overloaded machine, against 42 and 41 s within the limit at 6cdd2df.

**Promise.** The cold keys of a temporal join spill, and only state that cannot spill is paged (`docs/memory.md`).

**Cause,** from reading the code. The join's first spill now waits until it exceeds the whole table limit. `Fragment::MoveHeldRowsToPages` requests
paging at half of the state's budget, and that request lasts as long as the attempt. `Shard::ReleaseMemory` sees the same size, and logs the warning.

**Fix, of the warning only.** Before the first spill of an operator with small groups that does not spill by key, the warning needs an excess in two
successive releases.

**Failed attempt.** The fragment dropped its paging request after the first spill. The case `5003` of the test of bug 289 then ended with `std::bad_alloc`
in one of nine runs, against none of 22 without that change, and the slow run gained nothing.

**After that attempt.** The slow run had a second cause. The index of spilled keys stays in memory, so from about a million keys
on it exceeds half of the budget by itself; 6cdd2df logs the warning there too. With 3 million keys, one run of each on an overloaded machine:

| Commit | CPU-seconds | Peak RSS | Paged |
|---|---|---|---|
| 6cdd2df, which has no paged heap | 56 | 258 MiB | 0 |
| Without the attempt | 169 | 185 MiB | 150 MiB |
| With it | 162 | 175 MiB | 150 MiB |

**The actual cause** was not the request, which only permits paging. A block is paged if it exceeds a quarter of the heap's free room, but freed pages, which stay resident
for two minutes, were returned to the kernel only if it exceeded all of that room. After the first spill the heap was mostly free and appeared full. The index, one
large table with random accesses, then went to the paged heap.

**Fix.** Freed pages are returned before a block is paged for lack of room. The index of `PagedMap` has 256 segments that grow separately, and 13 bytes for each slot
instead of 25. It keeps 40 bits of the hash; keys that collide in them are stored whole, as before. The request stays, so bug 289 keeps its protection.

| One thread, 256 MiB; single runs on a busy machine | CPU-seconds before | After | Paged before | After |
|---|---|---|---|---|
| 1.5 million keys with 250 bytes | 17 | 9 | Yes | No |
| 3 million keys with 10 bytes | 72 | 21 | Yes | No |

**Cost.** While paging is requested and the heap is nearly full, pages are returned more often. A join that has spilled has 10 KB of empty segments. No stored format changes.

**Tests, which failed before.** `test_temporal_join_with_many_keys_is_not_reported_as_unspillable` and `test_temporal_join_with_many_keys_does_not_page_the_heap`
in `tests/integration/memory/test_unnecessary_spilling.py`. `PagedMapTest` covers the index's new limits.
