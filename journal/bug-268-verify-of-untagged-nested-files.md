# Bug 268: `verify` counts a nested sink's earlier files for the outer sink

Found by the tester of the later fixes. It is the rest of bugs 98 and 230; 256570b and 897b4eb fail the test too.

**How it showed.** Release 0.2.0 ran a job that wrote `results` by partition, and one partition's directory through a second table. After the upgrade
the files held each row once, but in four of four runs `verify` exited with 1. Its unexpected rows in `results` were as many as 0.2.0 had written
for the inner sink. Two runs without the upgrade were equal.

**Promise.** `verify` reports a row as unexpected only if the sink has it and the reference does not (`docs/audit.md`).

**Cause.** `IsFileOfNestedSink` distinguishes the files of the two sinks by the tag alone, which earlier files lack.

**Fix.** Nothing records which sink wrote an untagged file: both may have written the directory, and the commit log keeps only four entries. So if the inner directory
was first claimed without a tag, `verify` compares the two sinks as one, under the outer one's name and up to the lower marker. Files of two formats are told apart by their extension.

**Cost.** One more listing of the outer sink. `--sink` with only the inner sink verifies the outer one too.

**Undecidable.** A partitioned sink cannot be compared by window or key. So with a range, a sample or `lockstep.window-end.*`, the inner sink alone still counts the outer one's untagged files in its directory.
Unexpected rows then give `cannot decide`. A refusal in advance was rejected, since equal rows and missing rows are still valid results.

**Test.** `tests/integration/verification/test_nested_sink_verification.py` fails with 6cdd2df.

**Several servers.** A file's server depends on its path below the sink that wrote it, so two servers can have different files with one name, and each sink read its own twice.
The reader now counts each key in the listing, and reads from every server if its own has fewer files. Other files still cost one request. A server index in `ObjectInfo` was rejected,
since every store would carry it for this one caller. `test_verify_reads_untagged_files_of_nested_sinks_on_several_servers` fails with release 0.3.0, and also changes each file in turn.
