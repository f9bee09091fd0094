# Bug 82: a resubmitted job keeps its old certificates

**Found by** the tester of the control plane.

**How it showed.** After a rotation of the broker's certificate and the truststore, each submission failed until the nodes were restarted.

**Cause.** That of [bug 121](bug-121-stale-schema-ids.md): the cached plan also holds the TLS context.

**Fix.** The same.

**Test.** `test_resubmitted_job_reads_its_certificates_again` in `tests/integration/job_changes/test_resubmission.py`.
