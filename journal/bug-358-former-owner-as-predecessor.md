# Bug 358: A job that names a former owner skips records

Found by the third tester of the fixes. It is a rest of bug 344. 256570b and 6cdd2df lack the option.

**Symptom.** Job A stops at offset 10. A trial names A as its predecessor, as the error after an earlier trial tells it to, and reads up to 20. The real successor names A too,
starts at 20 and exits with 0. Without that trial it starts at 10.

**Promise.** `docs/kafka.md`: `group-offsets` starts where the named predecessor stopped.

**Cause.** The metadata keeps no offset of a former owner, and `FetchCommittedOffsets` takes the last owner's without an error.

**Test.** `test_a_successor_skips_no_record_of_a_trial_with_the_same_predecessor` in `tests/integration/test_job_start_offsets.py`.
