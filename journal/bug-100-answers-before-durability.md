# Bug 100: a stop or a checkpoint is reported before it is durable

**Found by** the testers of the control plane and of the recorded history.

**How it showed.** An acknowledged stop was lost with its leader. A deposed leader answered `stopped` for a job that was running again. The status counted a checkpoint that was never saved.

**Cause.** The leader answered from its memory, which is ahead of the log and can be stale.

**Fix.** A stop is answered after an append to the log, which also proves that the node still leads. The status uses the last manifest that the log has. A stop request costs one more append.
A plain status request is still answered from memory, so a deposed leader can give an old status until its next append fails.

**Test.** `tests/integration/cluster/test_durable_answers.py`.
