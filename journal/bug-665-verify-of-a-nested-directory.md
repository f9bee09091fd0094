# Bug 665: `verify` rejects a sink with another in a plain directory below it (open)

**Found by** the second tester of the fixes of timing and starts.

**Cause.** `FileSinkReader::ReadVisibleFiles` leaves out a nested sink's files only below a path that is partitioned or named like a partition.

**Left to try.** Use `FindNestedSinks`, which knows the other cases. No fix was attempted.

**Test.** `test_verify_attributes_the_files_of_a_nested_sink` is expected to fail.
