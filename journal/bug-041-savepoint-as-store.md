# Bug 41: a savepoint that is given as the store is destroyed

**Found by** the tester of the control plane.

**How it showed.** `run --store S --from-savepoint S` ran, and deleted the savepoint's parts.

**Cause.** A savepoint has the layout of a store, and nothing refused it as one.

**Fix.** `run`, `node` and `cluster start` refuse a store that has a savepoint and no log, before they write. One that has both is already a job's store, and still opens.

**Test.** `test_savepoint_is_refused_as_a_store` in `tests/integration/job_changes/test_savepoint_admission.py`.
