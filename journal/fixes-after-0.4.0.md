# The fixes after 0.4.0

Each bug has its own file. The testers' reports, with what held and their leads, are in [tests-after-0.4.0](tests-after-0.4.0).

## Counts

| Bugs | Found | Fixed or refused | Wholly or partly open |
|---|---|---|---|
| 500 to 610, in 0.4.0 | 111 | 68 | 43 |
| 611 to 671, since | 61, with one duplicate (639) | 45 | 16 |

Of the older bugs, 424, 445, 473 to 475 and 477 to 480 are fixed, and the lost results of 85. Three testers found 15 bugs in 0.4.0 itself. Seven more tested the fixes, and most of their finds were a fix's remainder or
regression. Every tester found something, so the search is not exhausted.

No tester has tried the last fixes: 655, 659 to 661, 666 and 667. The fixes of 473, 514, 516 to 518, 521, 524, 529, 565 to 567, 572 and most of those of formats were only read, or not even that.

## The reproductions

Of the 98 scripts for the lost rows, the security holes and the crashes, 87 pass on `20aa46dd`, with their default options.

| Bug | Scripts | Why they do not pass |
|---|---|---|
| 85 | 7 | Three forms are open. The other four replay overrides of 0.4.0, which keep their meaning; the cases `append_order_idle_*` have the new one. |
| 377 | 1 | It is open. |
| 532 | 1 | It waits for a job that now fails, since the database has lost rows. |
| 542 | 1 | It has the guide's earlier formula built in. |
| 571 | 1 | Its remedies lack the new one, `sink.skip.rows`. |

`simulate --kind timing` fails 211 of 300 schedules of 0.4.0. About 7,800 passed during the fixes. A run of 20,000 on `20aa46dd` was ended after 500 s, without a count, and had failed one (bug 671).
That kind draws no wrong clocks, quotas, bounded tables or added partitions.

## Costs

**The main job's CPU time and delay have not been measured again**, and nor have most of these.

| Area | Cost |
|---|---|
| Format | Version 4 stores the TTL clock's rule, storage ids, sink identities and three new kinds of override. Nodes of 0.4.0 would ignore them, so the releases share no cluster, and the upgrade is not a rolling one. |
| Availability | A query waits for an unreachable table that meets its own in any query (bug 629). A job fails when PostgreSQL has lost confirmed rows. |
| Input | The part of a transaction beyond the prefetch buffer is fetched twice. A plain file is read before a topic's backlog. Gaps in a backlog keep more windows open. With `LogAppendTime`, stalled replication no longer delays a record. |
| Edits | The search before a late start decodes a watermark delay of the topic on one thread: 5.9 s for 1 min at 100,000 records per second, against a live edit's 45 s. |
| Keyed sinks | Some aggregates take one more exchange. A query that skips results or rows publishes every change. `fixed` upserts use one partition. |
| PostgreSQL | Up to five more statements for each transaction, and a new login for sparse output. In a database with rules, a view gets one INSERT for each row: 2.7 s for 200,000 instead of 0.8 s, in one run. |
| `verify` | It sorts a keyed sink once more, replays twice if late records and timing overrides meet, and compares no moved sink of an updating query. |

## Remainders from reading

None has been reproduced, and each could change a row.

- A transaction of over an hour loses its commit time in a backlog. The scan for markers gives up at OFFSET_OUT_OF_RANGE.
- Node clocks that are over 1 s behind make a job ignore `LogAppendTime` timestamps, also in stateful queries.
- The checks of bugs 522 and 637 miss a changed type of a window upsert's key, and a sink that one edit removes and a later one adds again.
- `lockstep.skip.failing-results`, if it is set during a rewrite that spans several checkpoints, skips the failing keys (bug 636).
- A leftover `sink.skip.lost-output` could turn off the check of a new job, and swapped URLs may pass with a savepoint of 0.4.0.
- A rolled CSV file mixed two layouts after a live edit, once. A file reader accepts an end before the listed size.

## Changed tests

A tester read the changed tests, except those of the last row.

| Test | Verdict |
|---|---|
| `test_unreachable_table_does_not_delay_another_query` | Its demand is now the expected failure of bug 629. |
| `test_windows_equal_the_reference_through_kills` | Slightly looser: it replays clock raises during a stall that the test itself has measured. |
| The three CSV tests of bug 589 | The same assertions, but they no longer cover the unordered read or a failed job's checkpoint. |
| `test_timestamp_may_be_ignored_again_after_a_restore` | Removed, since the promise check now accepts no ignored timestamp. |
| `test_output_keeps_its_order_when_one_of_two_clocks_is_ahead` | Its seed is back in `simulation_stateless_copy`. |
| `tools/promise_check` | Stricter, once two rules that the tester found looser were restored. |
| Those that use `wait_until_verified`, and the last two uses of `verify_any_checkpoint` | Not yet checked by a second reader. They wait for a verdict, or accept that no row is due yet. |
