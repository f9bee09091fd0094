# Bug 570: `delete` ends the leader

**Found by** the testers of stress and edits, after a design review had predicted all three forms.

**Cause.** The leader's code assumed that a job's record and coordinator exist for the whole term. `delete` was added later.

| When | What referred to the job | Fix |
|---|---|---|
| Just after a handover | `MergeRetirements` asserted that the leader knows each retired job. | The record returns, and the deletion is refused. An append before the deletion was rejected, because it only narrows the race. |
| During a join | `PlannedChange` waited for the job's checkpoint, and looked it up after 10 s. | It drops the jobs that have ended or are gone, so the join no longer waits for them either. |
| During a live edit | `LiveEdit` held references until its next tick. | `Leader::RemoveJob` ends the edit first, and asserts that. It is the only place that erases a job. |

**Cost.** None known.

**Tests.** `test_deletion_that_loses_to_a_retirement_is_refused`, `test_deletion_of_a_job_that_a_joining_node_waits_for` and `test_deletion_ends_a_live_edit`.
