# Bug 303: one node that starts on a read-only spill disk fails the job

Found by the tester of upgrades and connectors. It is the rest of bug 254. Commit 6cdd2df has it; 256570b was not run.

**How it showed.** One of three nodes starts with a read-only spill directory, as after a restart on a failed disk. A preloaded library
returns `EROFS` for it. The job fails at that node's first spill, although the other two could run it. If the disk becomes read-only after
the start, the job finishes.

**Promise.** No single failure of a node needs an operator (CK11). `docs/operations.md` now names this exception.

**Cause.** `FileSpillDevice` takes `EROFS` for a configuration error of all nodes if the directory was read-only at the start.

**Test.** The case `read_only_at_start` in `tests/integration/test_failed_spill_disk.py`.
