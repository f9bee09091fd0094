# Bug 740: the first record of an empty topic expired the state of a join's other input

**Found by** the third tester of the timing fixes. It was a regression of the fix of [bug 653](bug-653-old-first-timestamp.md), and is in no release.
Both topics had timestamps that were two TTLs old, and one was empty at the start. The join had 0 of 20 matches.

**Cause.** The first record was raised to the wall time, although the other topic had already started the TTL clock in the past.

**Invariant.** Such a raise advances no TTL clock that has started.

**Fix.** `SetEmptyTimes` takes the least of the wall time and the clocks of the topics that advance with the table and have a TTL. It waits until each of them has a clock or is confirmed to be empty.

**Cost.** A topic with old timestamps limits the raise for all queries that advance with it, also for one that joins only the empty topic and a file.

**Test.** `test_the_first_record_of_an_empty_topic_expires_no_row_of_another_topic`.

The raise itself was later removed, for [bug 751](bug-751-lagging-timestamps-stop-the-ttl-clock.md).
