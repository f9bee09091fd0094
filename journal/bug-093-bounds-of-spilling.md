# Bug 93: spilling exceeded its documented bounds

**Found by** the tester of the core engine. Three of its four causes are fixed. Each test failed before.

| Symptom | Cause | Fix | Test in `test_resource_bounds.py` |
|---|---|---|---|
| The spill file had 24 times the size of the state. | Each fragment, however small, could log four load slots of input. | A log is bounded by four times its fragment's state, or four log buffers. | `test_logged_input_is_bounded_by_the_state` |
| A temporal join with few keys took quadratic time. | Each step loaded all versions of the hot keys, exceeded the threshold with them, and spilled them again. | The next spill waits until the state has three times the size that one step has loaded for keys with many versions. | `test_temporal_join_does_not_spill_hot_keys_at_every_step` |
| Each checkpoint of an idle temporal join stored all its spilled state. | Its blocks got new ids each time. | A block covers a fixed range of page ids, and is reused while none of its pages has changed. | `test_idle_temporal_join_does_not_store_its_spilled_state_again` |

The spill file of the first job now has 3.4 times the size of its state. With a million rows and hot keys, the temporal join wrote 117 MiB in 3.2 CPU-seconds, against 518 MiB in 7.8.

**Cost.** Small fragments are loaded more often: a Top-N of 2 million rows at 128 MiB wrote 1,217 MiB in 5.6 CPU-seconds, against 1,020 MiB in 4.6.
These are single runs on a busy machine. No stored format changes.

**The recommended limit.** A temporal join spilled at an eighth of the state's budget, even if nothing else used it. Its first spill now waits until the
budget is exceeded (`test_recommended_limit_avoids_spilling`). The test of hot keys therefore has a limit of 8 instead of 32 MiB, at which release 0.2.0 fails it too.

**Still open.** A large DISTINCT set spills at a sixth of the budget, because it takes three times its size while it doubles. The waiting versions of a hot key go to
the paged heap of bug 89.

**Failed attempts.**

- Until the first spill, a set could take the whole budget. Of four jobs near the recommended limit, two still spilled, and the other two paged the heap, which is worse.
  A set is one block, and a block of a quarter of the limit is always paged. Segments alone would not suffice: snapshots and partial aggregates need the set as one string.
- Runs became ordinary pages, which spill only when the budget is exceeded. None of those four jobs spilled or paged. But a set forgets the values of its runs, so values that
  recur are stored again: with 700,000 values in 4 million rows, 12 MiB of state became 35 MiB at a limit of 128 MiB, and still spilled. The RSS of a job that must spill
  rose from about 101 to 128 MiB, and one case of `test_distinct_set_of_over_two_gibibytes_spills_at_a_large_limit` exceeded its bound. Comparing each new run with the
  resident ones was not tried: it would scan up to the whole budget for each sixth of it that the input fills.

Two cases of `test_recommended_limit_avoids_spilling` are expected to fail, one of them with recurring values.
