# Bug 337: a temporal join that can spill pages the heap

Found by the tester of the fixes to the engine. It is a regression of 92ba7b60: commits 256570b and 6cdd2df do not have it.

**How it showed.** With one thread and `--memory-limit 256MiB`, a temporal join with one version for each of 300,000 keys warns that its state
"cannot spill". With 3 million keys it paged 213 MiB and took 114 and 97 s on an overloaded machine, against 42 and 41 s within the limit at 6cdd2df.

**Promise.** The cold keys of a temporal join spill, and only state that cannot spill is paged (`docs/memory.md`).

**Cause,** from reading the code. The join's first spill now waits until it exceeds the whole table limit. `Fragment::MoveHeldRowsToPages` requests
paging at half of the state's budget, and that request lasts as long as the attempt. `Shard::ReleaseMemory` sees the same size, and logs the warning.

**Test.** `test_temporal_join_with_many_keys_is_not_reported_as_unspillable` in `tests/integration/test_unnecessary_spilling.py`. It covers only the warning.
