# Bug 230: after an upgrade, nested sinks on S3 replace each other's files

Found by the tester of the sinks' fixes. It came with the staged files of bug 24: commits 256570b and 897b4eb fail the job instead (bug 98).

**How it showed.** Release 0.2.0 started a job that wrote `results` by partition and `results/dt=monday` through a second table. After the upgrade,
one checkpoint had rows of both tables for that directory. In 5 of 6 runs on MinIO the job exited with 0, although the two files have one name.
In a directory the job failed in all four runs. So did a new job whose inner path was a symbolic link.

**Promise.** A sink's files hold each row exactly once, and a file never changes (`docs/stores.md`).

**Cause.** The fix of bug 98 tags file names only in a directory that is first claimed under a partition's name, so these sinks still choose equal
names. `S3Store::CreateFenced` assumes that all writers of a key have the same content: they share the staged object, and both copy it without a condition.

**Test.** `test_nested_sinks_do_not_replace_each_others_files` in `tests/integration/file_sinks/test_lost_sink_files.py`.

**Fix.** The claim of such a directory records in `_lockstep/tagged-from` the checkpoint after the commit log's last, of which no file can exist yet. Files
carry the tag from there on. A directory's path is also resolved through links. The test now requires both files and exit status 0. A checkpoint that the
earlier release had begun to publish keeps its names, so stop such a job cleanly before the upgrade.
