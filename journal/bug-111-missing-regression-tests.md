# Bug 111: earlier fixes have no regression test

**Found by** the tester who read the project's records: the commits of these fixes changed no test.

**Method.** Each fix was reverted alone in a build of today's code. The test named here fails on that build and passes with the fix.

| Fix | Test | With the fix reverted |
|---|---|---|
| Deadlock in page eviction (256570b) | `PageEvictionTest.OwnerDestroysAPageDuringItsEviction` | Hung in 5 of 5 runs |
| Livelock of empty epochs (c953f7d) | `EmptyEpochsTest.ReadsRunBetweenEpochsThatAreAlwaysDue` | Hangs; it is deterministic |
| A change stored before it was printed (b2fa343) | `test_change_is_printed_before_it_is_stored` | Nothing is printed |
| A new leader's lagging high watermark (1c6d165) | `LaggingHighWatermarkOfANewLeaderIsNoSilence` | Counts silence. Only the part in `PrefetchState` was reverted; the session's call is not covered. |
| Step numbers that differed between nodes (15fcd53) | `test_nodes_agree_on_the_steps_of_append_order[append_order_temporal_join_steps]` | Failed in 3 of 3 runs |
| An empty partition that ended a table (0376290) | The case `append_order_empty_beside_idle` | Loses both rows |
| A checkpoint past an unconfirmed partition list (a223a8a) | `test_checkpoint_does_not_pass_a_new_partition`, which a later fix had added | Both variants fail |
| A congested leader elected itself again (92bf492) | `simulation_slow_network` | 1 of its 40 schedules fails. That depends on the set of cases. |
| A node without Kafka blocked its hand-over (b9700eb) | `simulation_lost_broker`, which now requires the node to leave without a checkpoint | 12 of 20 schedules fail; none did before. |
| Retries after a wrong clock (0ab8d4c) | `test_request_with_a_rejected_time_is_not_retried` | The request is repeated. Only the part in the S3 client was reverted. |
| One row per epoch under a tiny limit (f2e8c7d) | `EpochSizeTest.TinyMemoryLimitLeavesSeveralRowsInAnEpoch` | 1,978 epochs instead of 289 |
| The date parser read past a literal (73150a6) | `AvroTest.SchemaAndMessagesEqualFlinks` under AddressSanitizer | A global buffer overflow |
| Writes after a finished snapshot's reads (6dc8850) | `ChangeLogTest.UnpinOrdersWritesAfterTheReadsOfAFinishedSnapshot` under ThreadSanitizer | A race in 3 of 3 runs. `PinnedSlots::is_complete_` has replaced that code, so its loads were made relaxed. |
| An exception shared between threads (5298485) | The cases of `test_run_matches_flink` that fail at run time, under ThreadSanitizer | 5 of 14 fail |
| The decompressors' share (07a521f) | `test_decompressors_get_three_percent_of_the_limit` | Its case of 512 MiB fails |
| The shares of epochs and snapshots (526b438) | `MemoryBudgetTest.SharesStayWithinTheDocumentedPercentages` | Both comparisons fail |

The late parts of departed nodes (384b9b0) have a new fix and test in [bug 102](bug-102-obsolete-objects-in-the-store.md).

The two tests of shares check the documented percentages, not the RSS: with 07a521f reverted, the case of 10,000 gzip files passed in the one run that was tried.
Commit 526b438 also lowered the RSS at which freed pages are returned by a 32nd of the limit, which no test covers.

The endless search for a cut (095a643) cannot be reverted: `KeySamples` replaced the search, and computes no spans.
`FindsACutAmongRanksWhoseDifferenceExceedsInt64` gives it the same input.

**Failed attempts.**

- Eight threads that create and drop pages for 3 s did not deadlock in 5 runs, since a page is rarely dropped within the few
  nanoseconds that matter. The test now makes one page evictable and drops it after a delay that varies from round to round.
- 24 combinations of query, order, memory limit and threads gave no livelock in virtual time. A clock that advances at every reading
  does: each empty epoch then outlasts the epoch interval, and the next one is due at once.
- None of the earlier cases in append order shows the step numbers on three nodes. It takes an operator that orders rows
  against watermarks, here a temporal join, which the native fuzzer found at seed 45.

**Cost.** About 3 s of `runtime_test`, and one run on three nodes for each case in append order.
