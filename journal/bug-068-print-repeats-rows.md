# Bug 68: the `print` sink repeats rows after a recovery

**Found by** the tester of the known issues. It is fixed as far as possible.

**Symptom.** A kill one second after 100 rows were printed made the next process print them again.

**Cause.** A manifest lists its own output as pending, and the sink kept no record. So every crash repeated the last checkpoint.

**Fix.** After each segment, the publisher records its position in the job's store, with the checkpoint's branch, and a recovery continues from
there. A replaced node confirms its attempt before it prints. That costs three store requests for each printed segment.

**What cannot be fixed.** The write to the stream and the write to the store are two steps, and a stream can be neither read back nor retracted. A process that
dies just before the first and one that dies just after it leave the same store. Their successor does the same in both cases, so it loses the
segment in one or repeats it in the other. It repeats it.

**Tests.** In `tests/integration/completeness/test_sink_completeness.py`, `test_a_recovery_does_not_print_rows_again` now kills the job once the record exists. The
tester's script, which kills a second after the rows, fails with 897b4eb and passes.

**Stated as a limit.** The manual now calls `print` at-least-once, and the job warns before the only segment that can be a repetition: the first
unrecorded one of a restored checkpoint. A record of intent before each segment was considered. It costs a fourth store request, and the warning
would still have to say "may", since a process can die between the intent and the write. The expected-failure test asked for the impossible. Its replacement,
`test_a_kill_while_rows_are_printed_loses_none_and_announces_the_repeated_ones`, requires every row, the warning, and no more repeated bytes than it names.
