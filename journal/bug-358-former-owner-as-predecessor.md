# Bug 358: A job that names a former owner skips records

Found by the third tester of the fixes. It is a rest of bug 344. 256570b and 6cdd2df lack the option.

**Symptom.** Job A stops at offset 10. A trial names A as its predecessor, as the error after an earlier trial tells it to, and reads up to 20. The real successor names A too,
starts at 20 and exits with 0. Without that trial it starts at 10.

**Promise.** `docs/kafka.md`: `group-offsets` starts where the named predecessor stopped.

**Cause.** The metadata keeps no offset of a former owner, and `FetchCommittedOffsets` takes the last owner's without an error.

**Fix.** A new job is refused if its predecessor is a former owner. The job that replaced it may have been a trial or the real successor, and the brokers show the same in both cases.
The error names that job and the alternatives.

**Cost.** A trial that copies a successor's SQL must remove the option. `test_a_job_must_name_its_predecessor_after_a_possible_trial` expected such a copy to run, and now expects
the refusal first. The former owner's offsets are not kept, so reading the trial's records again needs another startup mode. The metadata lists only the last 16 owners, and none before an overwriting commit.

**Test.** `test_a_successor_skips_no_record_of_a_trial_with_the_same_predecessor` in `tests/integration/consumer_groups/test_job_start_offsets.py`.
