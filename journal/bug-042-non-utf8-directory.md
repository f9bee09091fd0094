# Bug 42: a working directory that is not UTF-8 makes the store unreadable

**Found by** the tester of the control plane.

**How it showed.** After one `run` from a directory with a Latin-1 name, every command reported a corrupt manifest.

**Cause.** Three paths were proto3 `string` fields, which are written unchecked and rejected when they are read.

**Fix.** They are `bytes`. The encoding is the same, so a damaged store opens again.

**Test.** `test_working_directory_need_not_be_utf8` in `tests/integration/job_changes/test_savepoint_admission.py`.
