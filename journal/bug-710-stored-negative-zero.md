# Bug 710: a -0.0 that release 0.4.0 has stored changes to 0.0

Found by the tester of the fixes of starts and operators. It is a remainder of [bug 554](bug-554-signed-zero-updates.md).

**How it showed.** A resumed `SUM` of -0.0 published 0.0 at the next zero, and `verify` rejected the sink, since the reference now omits that change.

**Cause.** Only an argument of -0.0 made a shard compare each change, and the state of an earlier release lacks that mark.

**Fix.** A -0.0 in an imported record sets the mark too. Spilled records are imported when their key returns, so the test is there and not in the restore.

**Cost.** One more pass over the floating-point results of imported records; not measured. A sign change that 0.4.0 has already published stays in the sink.

**Test.** `test_a_negative_zero_of_an_earlier_release_stays`, with a store of that release.
