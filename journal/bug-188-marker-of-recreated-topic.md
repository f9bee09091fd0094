# Bug 188: a running job raises the marker of its recreated output topic

Found by the tester of the sinks' fixes.

## How it showed

The output topic of a running job is deleted and created again. A second job claims it, and resets
`complete/TOPIC/TABLE`. The watermark of the first job then rises without a row. It keeps running and overwrites the
marker, which calls the empty topic of the second job complete. If it has a row to publish first, it fails and writes
nothing.

## Promise

Every row that is due at or before the watermark of the marker is in the topic, and a topic has one writer
(docs/kafka.md).

## Cause

`CompletenessWriter::RaiseWatermark` checks the claim only when it initializes its producer, and with the topic id that
its `SinkCommitLog` found at first. The transaction writes only to the marker topic, so nothing notices the new id.
[The fix of bug 47](bug-047-marker-topic-owner.md) covers a first job that has stopped.

## Fix

After it has written a marker and before it commits, the writer looks the output topic up. If the topic is gone or has
another id, it aborts and fails the job. A claim that follows the lookup resets the marker at a later offset.

## Cost

One metadata request for each marker. A broker with stale metadata can let a marker pass, and a claim does not reset a
job's very first marker while that is uncommitted.

## Test

`test_a_running_job_does_not_raise_the_marker_of_a_topic_that_another_job_has_claimed` in
`tests/integration/completeness/test_marker_consistency.py`. `test_a_new_job_resets_the_marker_of_a_recreated_topic` is the control.
