# Bug 123: a roll published a truncated pending file

**Found by** the tester who followed up the leads in the connectors.

**Symptom.** After a file under `_pending/` was cut short, a stop published 1,381 of 2,000 rows and exited with 0.

**Cause.** A roll checked only that its input files exist.

**Fix.** A pending file's name ends with a checksum of its content. A mismatch fails the job before the file or the marker is visible;
 by then no checkpoint need have the rows. Files of 0.2.0 have no checksum and are rolled unchecked. A recovery after the upgrade can publish
one of them again under the new name, so a roll takes only that copy. A trailer in the file was rejected: truncation would make it look like a file of 0.2.0.

**Tests.** `test_a_truncated_pending_file_is_not_rolled`, which fails with 897b4eb, and `test_a_pending_file_without_a_checksum_is_rolled_once`, in
`tests/integration/completeness/test_sink_completeness.py`.
