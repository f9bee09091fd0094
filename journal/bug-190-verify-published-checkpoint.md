# Bug 190: `verify` passes lost files that no recovery creates again

Found by the tester of the sinks' fixes.

## How it showed

A job with a stateless query over Kafka is killed after it has published its last checkpoint. All part files of that
checkpoint are then lost. `verify` prints `verified`, although `_lockstep/published-CHECKPOINT` keeps every recovery
from creating them again.

## Promise

`verify` reports a row that the last checkpoint has emitted and that is neither in the sink nor waiting for its
publication (docs/audit.md).

## Cause

`ReadUnpublishedRows` counts the output of every pending checkpoint in the manifest as waiting. Since [the fix of bug
24](bug-024-archived-files.md), that is false up to the published checkpoint. A window query is covered by its
completeness marker, and a stateless query has none.

## Fix

`ReadUnpublishedRows` skips the checkpoints up to the sink's `published-` record, which it reads before the rows.

## Cost

One listing for each file sink, and one more read of the marker topic for each Kafka sink.

## Test

`test_a_row_of_a_published_checkpoint_must_be_visible_although_the_store_has_it` in
`tests/integration/completeness/test_marker_consistency.py`. The test before it is the control, with a window query.

## Kafka sinks

The first fix left them out, as they have no record for all shards: with all 10 published records deleted, `verify` passed.
It now reads each shard's progress marker, and skips the segments that the marker covers.
`test_a_published_kafka_row_must_be_visible_although_the_store_has_it` in the same file fails with 6cdd2df.
