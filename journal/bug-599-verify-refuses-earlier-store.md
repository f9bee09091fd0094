# Bug 599: `verify` and `audit` refuse a job that release 0.3.0 has stopped

Found by the tester of the operator's tools.

**How it showed.** They, and `reference --store`, said that the checkpoint was taken with other operators, until the job had resumed.

**Cause.** `PlanStoredJob` planned again only if `MigrateIdentity` had changed the identity. That function also changes the planner's options.

**Fix.** It always plans again.

**Test.** `test_a_job_that_an_earlier_release_has_stopped_is_replayed`.
