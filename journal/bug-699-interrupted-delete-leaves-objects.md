# Bug 699: a leader's crash during `delete` leaves the job's checkpoint in the store

Found by the tester of the operator's tools.

**How it showed.** The leader was killed after it had removed the job from the log. No later leader deleted its manifests and parts.

**Cause.** Nothing recorded the storage id once the log had lost it.

**Fix.** The deletion first registers that id under `imports/`, as an import does, and each new leader completes what it finds there.

**Cost.** Three more requests for each deletion.

**Test.** `test_the_next_leader_completes_an_interrupted_deletion` in `test_branches.py`.
