# Bug 394: `reconcile` omits a record that a merge had accepted

Found by the tester of the fixes to offset commits. 652afa5 has it.

**How it showed.** A job with a gap of 4 s reads the seconds 27, 29 and 23, and has one session. After a rollback at 30, Flink's only row has 27 and 29.
`reconcile --publish` exits with 0 and publishes nothing for 23. The same happens if the record is in a row of Flink that consumers must discard.
Flink's rows came from a model with another arrival order.

**Cause.** `SessionHandover::Reconcile` computes the remainder with the original watermarks. Without the other records, that one is late.

**Fix.** `ComputeRemainderRows` replays all records of the key to decide which are late, and aggregates the accepted, uncommitted ones without
watermarks, separately per session. A remainder can now have the bounds of another session of the job, so published rows and Flink's rows with such bounds count as committed too.

**Cost.** No additional pass over the input.

**Test.** `tests/integration/cutover/test_session_remainders.py`. The tester's random check lost records of 29 of 7,200 keys before, and now loses and repeats none.
With other seeds and equal event times, the keys with a loss fell from 358 to 64 of 144,000, and 11 have a repetition both before and after (bug 396).
