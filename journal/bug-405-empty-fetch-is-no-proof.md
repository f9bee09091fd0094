# Bugs 405 and 86: what proves that a Kafka log has lost records

**Symptom.** An intact topic in tiered storage failed a job as corrupt when remote reads were slow or throttled, and the suggested skip lost records. In the other direction, a job passed
over lost offsets if the topic had tiered storage or denied DescribeConfigs.

**Cause.** Both came from one mistake: the fix of bug 86 treated a response without a batch like one with a later batch. To keep the first from failing tiered topics, it exempted them
from both, but not where a probe had found the batch's header. A timed-out fetch and a successful probe then looked like a hidden batch.

**What a fetch can return,** from `LocalLog.read`, `LogSegment.read`, `ReplicaManager.handleOffsetOutOfRangeError` and `RemoteLogManager.read` of Kafka's trunk (4.5):

| Response for an offset below the end | Causes |
|---|---|
| A later batch | The segment has no batch for it that the broker can find: compaction or damage. Local and remote reads agree. |
| No batch | The same, with no later segment; no room in the response; the quota for remote reads; an end offset whose position is unknown. The reproduction adds a remote read's timeout. |
| OFFSET_OUT_OF_RANGE | Retention; a truncation; or a remote segment whose metadata the leader does not have. |

The last cause was a third false alarm, found by reading: the job reported a truncation and suggested `scan.skip.truncations`. It is now transient.

**Invariants.** The position passes an offset without a batch only if the table allows gaps, the topic is known to be compacted, or an entry lists it. A suggested range grows only by
offsets that the leader provably omits. An empty response counts only if it is repeated for a request of its own, and the same leader epoch then reports a local start offset at or below it.

| Option for recognizing a remote offset | Outcome |
|---|---|
| A longer timeout | Not built. A quota can starve a partition for any time. |
| `remote.storage.enable` | Replaced. It needs DescribeConfigs, and exempts the local segments too. |
| ListOffsets with the timestamp -4 (version 8) | Chosen. Without that version the job waits and warns, and honours an existing entry. |

**Also found.** The policy was checked only for a gap at the start of a response, so the result for a gap inside a segment depended on where the broker cut the response. Every batch is now
checked, with one comparison. And the search for the end of a damaged range overshot by up to 1/64 of its length, which a binary search now takes back.

**Cost.** A compacted topic that denies DescribeConfigs needs `scan.skip.offset-gaps`.

**Limit.** In a compacted topic, a damaged small segment equals a cleaned one (bug 86). The job says so once for each topic, and the manual states it.

**Measured.** 28 partitions of 8 MB behind a remote quota of 1 MiB/s: all 224,000 records in 168 s, in one run.

**Tests.** `test_tiered_storage.py` uses a broker with `LocalTieredStorage`. `MissingOffsetsTest` runs 400 seeded sequences of empty and cut responses. `test_damaged_logs.py` has the
unknown policy, and the limit in place of the expected failure.
