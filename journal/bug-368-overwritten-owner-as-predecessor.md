# Bug 368: A job that names an overwritten owner is not refused

Found by the fourth tester of the fixes. It is a rest of bug 358. 256570b and 6cdd2df lack the option `scan.group-offsets.predecessor`.

**Symptom.** Job A stops at offset 10. A trial names A, sets `scan.group-offsets.overwrite`, and reads up to 20. A new job with the same SQL starts at 20,
and exits with 0. Without `overwrite` it is refused.

**Promise.** `docs/kafka.md`: `group-offsets` starts where the predecessor stopped, and a new job is refused if another has already replaced it.

**Cause.** An overwriting commit drops the earlier owners. `CheckPredecessorIsNotReplaced` then needs the predecessor's private group, and a job that was never a candidate has none.

Three other commits forgot an owner too: that of an earlier owner that takes the group back, the first one to `GROUP` while `GROUP.lockstep` has offsets, and that of a 17th owner.

**Fix.** Each such commit lists the owners that it removes as `!ID`. A job that names one is refused, unless that job has since committed to its private group.
If a list is full, every unlisted id is refused. [The invariants](consumer-group-offsets.md#the-invariants-of-ownership) were checked by enumeration.

**Rejected.** Keeping them as ordinary owners would let an overwritten job take the group back. Starting at the removed owner's offsets would make a recurring job repeat records (bug 360).

**Cost.** Up to 16 more ids in the metadata, and one more request for a topic's first commit. A job that merges the topics of two owners needs `any` if the other one has a full list.

**Test.** `test_a_successor_skips_no_record_of_an_overwriting_trial` in `tests/integration/job_changes/test_replacement_edge_cases.py`, and the first three of
`test_former_group_owners.py`. They fail with 652afa5.
