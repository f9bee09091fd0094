# Bug 616: in a shared path, one table's policy writes the success files of another

Found by the tester of the connectors.

**How it showed.** An hourly and a daily table wrote one path. The day's `_SUCCESS` appeared at 01:59 in event time, with 11 of its 144 rows.

**Cause.** The mark of an open partition did not say who had written it, and each table applied its own policy to all marks.

**Fix.** A mark ends with a hash of its policy, and the leader evaluates the policies of all tables of the path. A partition is due once it is due for each of
its marks, and gets each one's file. A table's name or index would not survive edits. A mark of 0.4.0 or of an edited policy belongs to every policy that can
parse the partition's time, so it can be late but not early.

**Cost.** A partition that two tables write waits for the longer delay.

**Test.** The first two tests of `tests/integration/completeness/test_shared_directories.py`.
