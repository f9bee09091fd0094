# Bug 619: a sink's marker ignores a table that writes one of its partition directories

Found by the tester of the connectors.

**How it showed.** The marker of `invoices` covered 16 rows while 8 were visible, because a rolling table at `invoices/region=eu` held the others.

**Cause.** A marker covered the tables with the same `_lockstep/id`, although a consumer reads every visible file below the path.

**Fix.** The leader finds nested sinks by their paths, without links. The outer sink's marker, the success files of the partitions that overlap an inner sink,
and `published-CHECKPOINT` are limited by what each inner sink has made visible, and are updated whenever that advances. The outer sink does not wait for the
inner one's checkpoint, which the manifest could already have released.

**Cost.** The outer marker follows the slowest inner sink, and can be written twice for each checkpoint. An inner query without a watermark, such as one without
state over Kafka, holds the marker and those success files, as it does in a shared path. Nesting through a bind mount, or by another job, is not detected.

**Test.** The last two tests of `tests/integration/completeness/test_shared_directories.py`.
