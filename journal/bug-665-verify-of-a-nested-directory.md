# Bug 665: `verify` rejects a sink with another in a plain directory below it

Found by the second tester of the fixes of timing and starts.

**How it showed.** The inner sink's rows were unexpected in the outer one.

**Cause.** The reader left out a nested sink's files only below a path that is partitioned or named like a partition.

**Fix.** It leaves out each directory that the same job has claimed under another id, unless it can be one of the outer sink's partitions. The claim was preferred to `FindNestedSinks`,
because it outlives the removal of the inner query. A copy of the sink inside itself has the same id, and still counts.

**Test.** `test_verify_attributes_the_files_of_a_nested_sink`, which plants errors in both sinks.
