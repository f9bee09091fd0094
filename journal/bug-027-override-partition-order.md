# Bug 27: a backfill applied overrides to other partitions

**Found by** the testers of the Kafka connector, of the operator's tools and of the known issues.

**Symptom.** After a table with several topics had gained a partition or a topic, 7 of 24 rows of the backfill differed from the live job's.

**Cause.** Overrides and the canonical order use a partition's index. A job appends what it discovers, and a new listing is sorted by topic.

**Fix.** The export names the job's partitions in index order, and `JobConnectors::ListPartitions` puts a replay's first listing into that
order. The lines have the start offsets too, since a backfill at `group-offsets` began where the live job had stopped. A replay that finds
only some of the names fails. The commands with `--store` take the partitions [from the manifest](bug-013-replay-start.md).

**Rejected on paper.** Remapping the overrides to the new indexes: the index also orders the records of a step, and so the terms of a DOUBLE
sum. One line with all names: readers of the file, the Flink oracle among them, expect `table`, `partition` and `offset` in every line.

**Cost.** A new kind of line, written only for the tables that need it. A file that 0.2.0 exported must be exported again.

**Test.** `tests/integration/verification/test_exported_overrides.py`.
