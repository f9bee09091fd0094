# Bug 303: one node that starts on a read-only spill disk fails the job

Found by the tester of upgrades and connectors. It is the rest of bug 254. Commit 6cdd2df has it; 256570b was not run.

**How it showed.** One of three nodes starts with a read-only spill directory, as after a restart on a failed disk. A preloaded library
returns `EROFS` for it. The job fails at that node's first spill, although the other two could run it. If the disk becomes read-only after
the start, the job finishes.

**Promise.** No single failure of a node needs an operator (CK11).

**Cause.** `FileSpillDevice` takes `EROFS` for a configuration error of all nodes if the directory was read-only at the start.

**Fix.** `EROFS` is always a `SpillDiskError`, so the node goes into standby at the second one. Each member tells the leader whether its directory was read-only at its
start. If all were, the leader fails the job at the first error, as before. `MapSpillMemory` had the mistake for a disk that became read-only at any time, and is covered too.

**Cost.** A spill directory that is wrong on some nodes now costs rollbacks at doubling intervals instead of one failure. The status names the nodes and the cause.

**Test.** The case `read_only_at_start` in `tests/integration/node_health/test_failed_spill_disk.py`.
It fails at commit 6cdd2df. `test_job_fails_if_all_nodes_start_with_a_read_only_spill_directory` is its control.
