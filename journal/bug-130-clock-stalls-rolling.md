# Bug 130: a clock that had been ahead stalled rolling

**Found by** the tester who followed up the leads in the connectors.

**Symptom.** After a leader whose clock was a day ahead had seen a pending file, no later leader rolled it by time.

**Cause.** The stored start time gave a negative age.

**Fix.** A negative age is due, since an early roll is harmless. The delay of a `process-time` success file had the same fault. It starts again
instead, since an early success file is not harmless.

**Test.** `test_file_is_rolled_after_the_clock_has_been_corrected` in `tests/integration/cluster/test_wrong_node_clock.py`, which fails with 897b4eb.
