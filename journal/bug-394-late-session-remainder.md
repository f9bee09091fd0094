# Bug 394: `reconcile` omits a record that a merge had accepted

Found by the tester of the fixes to offset commits. 652afa5 has it.

**How it showed.** A job with a gap of 4 s reads the seconds 27, 29 and 23, and has one session. After a rollback at 30, Flink's only row has 27 and 29.
`reconcile --publish` exits with 0 and publishes nothing for 23. The same happens if the record is in a row of Flink that consumers must discard.
Flink's rows came from a model with another arrival order.

**Probable cause.** `SessionHandover::Reconcile` computes the remainder with the original watermarks. Without the other records, that one is late.

**Test.** `tests/integration/test_session_remainders.py`.
