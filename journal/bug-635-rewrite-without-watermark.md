# Bug 635: totals with a TTL and no WATERMARK fail when their sink moves

Found by the tester of the fixes of restores. No release has it.

**How it showed.** With 20,000 keys in one shard, the job failed with `bad optional access` right after the edit.

**Cause.** `ExpiringStage::Advance` took all due work for timers, and looked up the timeline entry that had fired them. The rewrite of [bug 526](bug-526-restored-running-totals.md) is due without a watermark, so there was none.

**Fix.** The stage looks the entry up only if the watermark has reached the fire time. Otherwise it applies no entry until the rewrite has ended, as it does with a watermark.

**Test.** `tests/integration/updates/test_moved_totals_with_ttl.py`.
