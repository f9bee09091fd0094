# Bug 98: nested sink paths, and `reference` with two sinks on one path

**Found by** the tester of the file connectors.

**Nested paths.** One table wrote `output` by partition and another wrote `output/dt=monday`. Both chose the same file names, so the job failed at each
resume; with equal rows, one of the two files was silently lost. A directory that is named like a partition now records at its first claim that its file
names carry its id. Directories of earlier releases get the tag only from their next checkpoint on (bug 230), since a recovery would otherwise publish their last files twice. `verify` uses
the same tag to give each sink its own files. The table index was rejected as the tag, because it does not cover rolled files of tables that share a path.

**One path.** `reference` gave each sink a job id of its own, so the second claim failed. It now has one id, numbers the writers of a destination, and
writes the markers after the last of them, with their least watermark.

**Tests.** `test_sink_writes_a_partition_directory_of_another_sink` and `test_two_sinks_write_one_path` in `tests/integration/file_sources/test_unusual_files.py`.
Both fail with 897b4eb.
