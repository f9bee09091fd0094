# Bug 410: a replay does not notice compaction

**How it showed.** After the rates of a temporal join were compacted, a backfill billed 60 of 180 wins with exit status 0, and `verify` called the correct invoices different.

**Cause.** A reader fails on an expired offset, but compaction only leaves gaps, as transactions do.

**Invariant.** A replay that ends normally has found, between any two recorded positions of the job that it checks, as many rows as the job did.

**Fix.** Checkpoints and the position history already have each partition's row count, so stores of earlier releases need no change. `replay/removed_input.h` reads the
replayed range without decoding. If its offsets have a gap, it counts the rows between the recorded positions around the range. It runs after the replay, because compaction
never restores a record, and for commands that write output also before. `audit --overrides` exports the counts at doubling distances from the last checkpoint.

| Option | Verdict |
|---|---|
| Refuse every compacted topic | Not built. Every `upsert-kafka` table is one, and is intact within `min.compaction.lag.ms`. |
| Check only topics with `cleanup.policy=compact` | Not built. It saves the extra read, but misses a policy that was set by mistake and reverted. The policy is asked only for a gap between the log's start and the first usable count. |
| Treat each gap as a loss | Not built. Transaction markers, aborted records and earlier compaction all leave gaps. |
| Count in the backfill's readers | Not built. Its checkpoints are at other positions than the job's. Its final counts do spare the second check, if they show no gap or equal the job's. |
| A new kind of line in the overrides | Not built. Programs already have to skip `name_partition`, so that line carries the counts, and is now always written. |

**Cost.** One more read of the range, on all cores; with gaps it is decoded too. For one window query over a million small records in 256 partitions, a backfill took
0.57 CPU-s against 0.32 for the original run, and with transactions 0.77 against 0.18 (one run each, on a busy machine).

**Limit.** The counts do not say which rows are gone, so `verify` cannot decide a temporal join even if the removed versions did not matter.

**Tests.** `tests/integration/verification/test_compacted_input.py`.
