# Bug 518: a reused name gives a retired job a second successor

**Found by** the tester of edits.

**How it showed.** A recurring job's run was deleted. The next run had its name and the same predecessor, was accepted, and repeated its 100 rows.

**Cause.** A retirement may be repeated with the same handover id, so that an interrupted command can be completed. That id was a hash of the store's seed and the job's name, which `delete` frees.

**Fix.** Before `delete` removes a successor that has saved a checkpoint, it records that under `deleted-successors/`. The handover id covers these records. A successor that has never run leaves none,
so the predecessor's state stays reachable. A counter in the log was rejected: it would change the id of another name's interrupted handover.

**Cost.** One empty object for each deleted successor. A successor that release 0.4.0 has deleted has no record.

**Test.** `test_a_reused_name_is_a_second_successor`.
