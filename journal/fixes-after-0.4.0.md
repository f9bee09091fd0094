# The fixes after 0.4.0

Each bug has its own file. The testers' reports, with what held and their leads, are in [tests-after-0.4.0](tests-after-0.4.0).

## Counts

| Bugs | Found | Fixed or refused | Wholly or partly open |
|---|---|---|---|
| 500 to 610, in 0.4.0 | 111 | 94 | 17 |
| 611 to 671, beside and after the first fixes | 61, with one duplicate (639) | 54 | 7 |
| 672 to 753, beside and after the second fixes | 82 | 66 | 16 |

Of the older bugs, 25, 132, 155, 249, 326, 366, 370, 379, 380, 399, 403, 407, 413, 424, 445, 473 to 475 and 477 to 481 are fixed or refused, and the lost results of 85.

Ten testers worked beside the first fixes, and ten beside the second. Of those, three found 25 bugs in the code of the first fixes. The other seven tested the second fixes and found 47, of which 25 were regressions.
Every tester found at least three bugs, so the search is not exhausted. The fixes of 650, 653, 675 and 695 were undone, as were parts of those of 107 and 406, because their regressions were worse.

No tester has tried the last fixes: the rests of 702 and 714, and 682, 726, 732, 735, 736, 746 to 749 and 751. Those of 174, 370, 518, 529, 572, 578, 609, 659, 661, 662, 668, 670, 676, 677, 686, 690, 691 and 693 were only read,
and no tester ran two copies of a job (24, 25), wrong clocks (664, 681, 692, 697), or the cases of 699 and 700.

## Fresh seeds

None of these ran on the last commit.

| Check | Commit | Result |
|---|---|---|
| `simulate --kind timing` | `f5390dfa` | 20,000 of 20,000 pass, from seed 7100000. That kind missed the regressions 733 to 741, which a tester found in the same commit. |
| The same | `42bfb970` | 20,000 of 20,000 pass, from seed 7400000. It also misses 751 to 753. |
| `simulate` | `f5390dfa` | 16,000 of 16,000 pass, from seed 7200000. |
| `simulate --kind edits` | `f5390dfa` | 4,799 of 4,800 pass, from seed 7300000. The other is bug 737. |
| Flink fuzzer, all modes | Several | Of 7,523 jobs, Flink refused 921 and 10 differed: two through the oracle (603), three as bugs 713, 714 and 732, and three whose rows vary in Flink itself. |
| Native fuzzer | `a4d07c52` | 1,943 jobs without a difference. |
| The end-to-end tests, about 15 times in parts on separate machines | Four | Six tests failed now and then: three through [their own races](intermittent-test-failures.md), and three through bugs 469, 698 and 742. |

The other two differences from Flink have `--idle-tables` and the seeds 1799559547090 and 1799561720133. Both look like orders that Flink leaves open, but neither is confirmed.

## The reproductions

The scripts were not run together again after the second fixes. Of the 98 for the lost rows, the security holes and the crashes, 87 pass on `20aa46dd`, with their default options.

| Bug | Scripts | Why they do not pass |
|---|---|---|
| 85 | 7 | Three forms are open. The other four replay overrides of 0.4.0, which keep their meaning; the cases `append_order_idle_*` have the new one. |
| 377 | 1 | It is open. |
| 532 | 1 | It waits for a job that now fails, since the database has lost rows. |
| 542 | 1 | It has the guide's earlier formula built in. |
| 571 | 1 | Its remedies lack the new one, `sink.skip.rows`. |

`simulate --kind timing` fails 211 of 300 schedules of 0.4.0. That kind draws no wrong clocks, quotas, bounded tables or added partitions.

## Costs

The main job shows no cost beyond the noise. It ran from Kafka to Kafka as in [performance.md](../docs/performance.md#from-kafka), with seed 640917, three times alternately on an otherwise idle machine of 32 EPYC cores. All output was checked.

| Median, and range | 0.4.0 | `84e20506` | Ratio |
|---|---|---|---|
| CPU-s per million events | 0.984 (0.953 to 1.162) | 1.005 (0.996 to 1.086) | 1.02 |
| Peak RSS, MB | 1,837 (1,836 to 1,855) | 1,826 (1,784 to 1,837) | 0.99 |
| Commit delay, p99 of the worst query, s | 12.02 (11.68 to 12.28) | 11.87 (11.75 to 12.03) | 0.99 |
| Commit delay of the hourly flush, s | 2.67 (2.34 to 3.30) | 2.98 (2.91 to 3.38) | 1.12 |

These costs were measured only where they have a figure:

| Area | Cost |
|---|---|
| Format | Version 4 stores the TTL clock's rule, storage ids, sink identities and three new kinds of override. Nodes of 0.4.0 would ignore them, so the releases share no cluster, and the upgrade is not a rolling one. |
| Availability | A query waits for an unreachable table that meets its own in any query (bug 629). A job fails when PostgreSQL has lost confirmed rows. |
| Input | The part of a transaction beyond the prefetch buffer is fetched twice. A plain file is read before a topic's backlog. Gaps in a backlog keep more windows open. With `LogAppendTime`, stalled replication no longer delays a record. |
| Edits | The search before a late start decodes a watermark delay of the topic on one thread: 5.9 s for 1 min at 100,000 records per second, against a live edit's 45 s. |
| Keyed sinks | Some aggregates take one more exchange. A query that skips results or rows publishes every change. `fixed` upserts use one partition. |
| PostgreSQL | Up to five more statements for each transaction, and a new login for sparse output. In a database with rules, a view gets one INSERT for each row: 2.7 s for 200,000 instead of 0.8 s, in one run. |
| `verify` | It sorts a keyed sink once more, replays twice if late records and timing overrides meet, and compares no moved sink of an updating query. A lost row gives `incomplete` instead of `different` once the output topic has deleted many offsets (597), or after an edit of the event time (592). |
| Recovery | Idleness after an outage waits one more append delay. If a TTL depends on a table's watermark and a partition is quiet, that table's other queries wait with its windows (680, 741). |
| SQL | More queries are refused, some although their rows would be Flink's: 45 of 129 equal cases with `TWO_PHASE`, 1 of 2,000 generated jobs, and none of the 19 workloads. An upgrade stops a job with such a query until it is rewritten or has the setting. |
| Late starts | A cutover or edit also searches up to 4 million offsets or 5 s for outliers. A live edit took 10.5 s instead of 0.3 s over that many undecodable records. |
| Sinks | A PostgreSQL table that runs user code has one writer at a time, and a foreign source is read twice. A file sink's marker without rows takes three more requests. Kafka's fenced intent has not run on Redpanda. |

## Remainders from reading

Each could change a row. The first four were seen, and the others not reproduced.

- Two testers saw a join of a file with a TTL of 25 s give no rows after an upgrade from 0.4.0. It may be state that bug 511 had already expired, but that is not traced.
- A rolling upgrade with transactions had 156 of 200 matches. Its timing fits bug 735, but it was not repeated after that fix.
- An edit that exchanged the filters of a stateless query and a deduplication over one table lost and repeated ids, once.
- For updating queries and deduplications, the error about a stored refused query advises a rewrite that is then refused (bug 421).
- A broker's clock that jumps ahead by under a day expires state that much early, since the fix of bug 681.
- Swapped URLs may pass with a savepoint of 0.4.0.
- The testers' reports end with further leads.

## Changed tests

A tester read the changed tests, except where the table says otherwise.

| Test | Verdict |
|---|---|
| `test_unreachable_table_does_not_delay_another_query` | Its demand is now the expected failure of bug 629. |
| `test_windows_equal_the_reference_through_kills` | Slightly looser: it replays clock raises during a stall that the test itself has measured. |
| The three CSV tests of bug 589 | The same assertions, but they no longer cover the unordered read or a failed job's checkpoint. |
| `test_timestamp_may_be_ignored_again_after_a_restore` | Removed, since the promise check now accepts no ignored timestamp. |
| `test_output_keeps_its_order_when_one_of_two_clocks_is_ahead` | Its seed is back in `simulation_stateless_copy`. |
| `tools/promise_check` | Stricter, once two rules that the tester found looser were restored. |
| Those that use `wait_until_verified` | As strict. |
| The first `verify` of `finish_job` in `test_jdbc_sink_faults.py`, and the killed case of `test_updating_sinks.py` | **Weaker:** they pass without a verdict. The former still ends with a full comparison. |
| `test_a_stopped_total_over_an_outer_interval_join_is_no_difference` | **Weaker** than the expected failure that it replaces: the verdict comes only after the resume (594). |
| `test_planted_errors_in_a_topic_are_found`, `test_a_skipped_message_is_not_required` | **Weaker:** a loss at the start of a topic is now `cannot decide` (597). |
| The Flink fuzzer | **Weaker:** it skips a sink whose rows vary in Flink, draws no self interval join below a regular join (97 of 600 queries), and accepts the new refusals. It also draws more forms (603). |
| `test_jdbc_sink_faults.py` | Nearly as strict: its triggers now make the writers serial. |
| `test_refused_client_certificate_is_loaded_again` | The same assertions, but on a new node. |
| `test_an_idle_partition_loses_no_punctual_record` | The workload changed after its seed was chosen, so it may no longer reach bug 671. |
| `run_until_event` | **Slightly weaker:** it repeats a run that finishes, so it would miss a stop that is only sometimes ignored. |
| The tests of 469, 653 and 695 | Their demands are expected failures again. |
| `test_directory_diff.py` | No second reader yet. |
