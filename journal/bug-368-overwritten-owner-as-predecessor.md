# Bug 368: A job that names an overwritten owner is not refused

Found by the fourth tester of the fixes. It is a rest of bug 358. 256570b and 6cdd2df lack the option `scan.group-offsets.predecessor`.

**Symptom.** Job A stops at offset 10. A trial names A, sets `scan.group-offsets.overwrite`, and reads up to 20. A new job with the same SQL starts at 20,
and exits with 0. Without `overwrite` it is refused.

**Promise.** `docs/kafka.md`: `group-offsets` starts where the predecessor stopped, and a new job is refused if another has already replaced it.

**Cause.** An overwriting commit drops the earlier owners. `CheckPredecessorIsNotReplaced` then needs the predecessor's private group, and a job that was never a candidate has none.

**Test.** `test_a_successor_skips_no_record_of_an_overwriting_trial` in `tests/integration/test_replacement_edge_cases.py`.
