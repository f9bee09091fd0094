# Bug 121: a resubmitted job keeps the schema ids of a rebuilt registry

**Found by** the tester of the connectors.

**How it showed.** After the registry had assigned an id to another schema, a resubmitted job committed swapped columns.

**Cause.** A node reused its compiled plan whenever the job's specification was equal, and the plan's connectors cache schemas.

**Fix.** Each admission has an id, and a node drops its plan when the id changes. Dropping it when the job ends would miss a node that was outside the view at that time.

**Test.** `test_resubmitted_job_asks_the_registry_again` in `tests/integration/job_changes/test_resubmission.py`.
