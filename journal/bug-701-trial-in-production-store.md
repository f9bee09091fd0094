# Bug 701: a trial of a savepoint in the original's store takes over the production job

Found by the tester of the operator's tools.

**How it showed.** `run --from-savepoint --trial --allow-changes` without `--store` turned the stopped production job into the trial and moved its sink, to which it could not return.

**Cause.** A savepoint from which the stored job descends is ignored, and `--allow-changes`, which every such trial needs, permitted the change of role.

**Fix.** A trial with a savepoint is refused if the stored job is no trial and has a checkpoint of its own.

**Cost.** To turn a restored job into a trial, `--from-savepoint` must be omitted.

**Test.** `test_a_trial_of_a_savepoint_is_refused_in_the_store_of_the_original` in `test_branches.py`.
