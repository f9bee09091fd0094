# Bug 89: state that cannot spill ended a capped node

**Found by** the tester of the known issues. It is a regression of 72785b5, which removed heap paging.

**Symptom.** One `LISTAGG` result, or one key of a reference operator, grew without bound. With `--memory-limit 128MiB` and a heap of
160 MiB, four jobs that release 0.1.0 finished ended with `std::bad_alloc`.

**Cause.** State spills by key or in an operator's own pages. These have one key, and a result must reach its consumer as one string.

**Fix.** `PagedHeap` is back, as a last resort only. A `HeapPagingRequest` exists while a job has an indivisible fragment above half of the state's
budget, while such a fragment is restored, and while spilled rows are merged for an ordered input or a relay. Only then does `operator new` measure
the heap, once for each MiB that a thread allocates, and take the excess from the mapped file. Other jobs pay two branches for each allocation, and
spill as before, so the sanitizers and the simulator still see their code. A block of a quarter of the limit is always paged:
without that, `LISTAGG(DISTINCT)` still failed, because its spilled set is small until one step builds the result.

Single runs at 128 MiB on 2 threads, at a load of 60 to 100 on 32 cores. "Before" had no cap:

| Job | Before | After |
|---|---|---|
| `list_aggregate` | 571 MiB, 3.5 CPU-s | 133 MiB, 5.9 CPU-s |
| `distinct_list` | | 118 MiB, 3.8 CPU-s |
| `hot_join_key`, reference | | 148 MiB, 8.1 CPU-s |
| `distinct_without_key`, reference | | 151 MiB, 18.4 CPU-s |
| OVER without a key, 6 million rows | 373 MiB, 7.7 CPU-s | 112 MiB, 12.7 CPU-s |
| `interval_join`, reference, 400,000 events | 427 MiB, 44 s | 328 MiB with a heap of at most 160 MiB, 403 s |

**Cost.** The last job shows it: each checkpoint reads all of its state in random order, with a page fault for most objects. An I/O error on
the mapped file ends the node with SIGBUS.

**A trap.** The first version crashed at its exit in four of five runs. Asio chooses between `aligned_alloc` and `operator new` by the order of includes, so `free`
got a paged block. The build now fixes that choice.

**Rejected.** The timer signal of release 0.1.0, which made each thread evict for itself. It interrupts system calls, and bounds only pages that the
kernel can reclaim anyway. One thread now evicts every millisecond, so on a busy machine the peak RSS can exceed its bound. That remains open, and the
four cases of `test_operator_spills_within_the_limit` stay marked. No run used a control group.

**Tests.** `test_state_that_cannot_spill_is_paged` and `test_state_that_cannot_spill_is_restored_into_the_paged_heap` in `test_memory_limit.py`,
which failed before.
