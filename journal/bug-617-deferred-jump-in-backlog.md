# Bug 617, open: in watermark order, a backlog does not defer a jump

Found by a tester of the core. After a pause of a topic's traffic, one partition resumed before the other. A live job counted 1 or 2 of 3 stragglers, and a killed job none.

**Cause.** A live job defers a jump of the event time while the other partitions' next records do not exist (`OutlierDetector::ResolveWithoutSuccessors`). In a backlog they exist, so the jump takes effect at once.

No fix was built. These were considered on paper:

| Option | Why not |
|---|---|
| Wait for the successors in a live job | The job stalls until 16,384 more rows arrive. |
| Never defer | One wrong event time makes the rest of its partition late, which Flink does not. |
| Derive the deferral from the append timestamps | It is the likely fix, but it amounts to append order, which is the default for Kafka and has no such rule. |

`test_a_backlog_defers_a_jump_as_a_live_job_does_in_watermark_order` is expected to fail.

A second analysis found no smaller fix. A jump that the record's own Kafka timestamp confirms could take effect at once in both, but the live job would then drop stragglers that it and Flink keep, and the rule would not catch
a wrong event time in history. Any rule that equals the live job needs the other partitions' watermarks as of each append time.
