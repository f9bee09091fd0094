# Bug 290: an upsert key of a session's `window_start` ends with the older of two sessions

Found by the tester of the leads. Commits 256570b and 6cdd2df have it.

**How it showed.** A session fires, and two late records then extend the key's open session back to the same start. With `PRIMARY
KEY (window_start, k)`, the key is written twice. If thousands of other sessions fire with the second one in the same checkpoint,
the counts arrive as 3 and then 1, for 10 of 10 keys. It also shows in a live job with default batches and checkpoints. Without
the other sessions they arrive as 1 and 3.

**Promise.** An upsert key is refused if an older row could replace a newer one (KO12). The sessions fire at different watermarks,
which fixes their order in Flink; that was not run.

**Cause.** `CreateOperators` (`src/sql/planner/stream.cpp`) gives `WindowIdentity::kPeriod` only to the start of a CUMULATE.
`OutputCollector::Append` therefore lets a piece of 128 KiB overtake the buffered ones, as in bug 113.

**Fix.** The start of a session is a period too, so such a sink is published in order. No ordering operator is added, since the
sessions of one partition come from one shard. Cost: that of ordered publication. The plan's identity and state stay.

**Test.** `test_an_upsert_key_of_two_sessions_ends_with_the_later_one` in `tests/integration/memory/test_operating_limits.py`.
