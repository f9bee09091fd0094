# Bug 516: a trial fences and fails the production job

**Found by** the tester of edits.

**How it showed.** A trial with a new topic fenced the production job's producer at nearly every checkpoint. With an explicit `sink.marker-topic`, production failed for good with "has output of checkpoint N on branch B".

**Cause.** Transactional ids and progress keys consisted of the job's id and the table's name, which a copy of the job shares. They did not name the destination.

**Fix.** A trial gets a job id of its own, so no sink takes it for the original. That was the first fix, and it left a form open: a restore without `--trial` must keep the id, and with a new topic and the same marker
topic it was refused, or failed the original. So the claim of a topic that a job gains after a checkpoint now says that its writers are scoped to that topic. Their transactional ids and keys have a hash of its name.
Copies that write one topic still share them, and so fence each other. Stored claims lack the flag, and keep their ids.

A random scope was rejected: the delayed claim of a deposed leader would replace it, and the writers would lose their progress.

**Cost.** A writer reads the marker topic once more before it first fences; not measured. A move to another topic no longer aborts an open transaction on the old one, which ends at its timeout.
A trial that release 0.4.0 has started keeps the shared ids.

**Test.** `test_a_copy_with_a_new_topic_shares_no_producer_with_the_original`, for a trial and a restore.
