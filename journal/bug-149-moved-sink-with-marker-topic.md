# Bug 149: A Kafka sink with `sink.marker-topic` cannot move to an empty topic

Found by the tester of the operator's tools, at commit 256570b.

## How it showed

After a clean stop, a sink with an explicit `sink.marker-topic` is given a new, empty topic. The change is accepted, and
the job fails with "the destination of the new sink has rows that this job wrote through a removed table; give the sink
a new path or topic". The topic has no rows, and another one cannot help. With the default marker topic the sink moves.

## Promise

A sink may move (docs/changing-jobs.md), and an error names its cause.

## Cause

`SinkCommitLog::FindPublishedCheckpoint` counts a table's progress markers even if they are of another topic, so `Claim`
reports `has_rows`, and `SinkClaims::CheckNewSinks` fails the job.

## Fix

A progress marker of another topic counts only if it follows this topic's claim in the marker topic. Ignoring all such markers would
let the sink return to its first topic, whose progress the second one has overwritten under the same key.

## Test

`test_a_kafka_sink_moves_to_an_empty_topic` in `tests/integration/job_changes/test_edit_sequences.py`, which also tries to move back. The case
with a marker topic fails without the fix.
