# Bug 182: A sink that refuses the job or is gone cannot be moved or removed

Found by the tester of the edits' fixes. Commit 256570b accepted these edits at a checkpoint without output.

## How it showed

- A savepoint is taken of a running job, which then publishes more rows. Restored with its sink, it fails with "give the sink a new
  path or topic with --allow-changes". Restored with a new path, it is refused with "resume the job with that sink and stop it
  first". Each message names the step that the other refuses, so the savepoint cannot be restored.
- A job is killed long after its last output, and the topic of one sink is deleted. The job fails with that sink, and is refused
  without it or with another topic. That also stops its other queries.

The report of bug 6 names the cost that such a job keeps its sinks, but not that it then has no way to continue.

## Promise

A sink with rows from after a savepoint refuses it, and new sinks with `--allow-changes` accept it (docs/changing-jobs.md at commit
256570b). If a sink has output of another copy of the job, a new path or topic keeps the state (docs/incidents.md).

## Cause

`CheckOutputStaysPublishable` requires a drained checkpoint for every sink, also for a Kafka sink or a path that does not roll when
the manifest has no pending parts. Draining needs the sink to accept the job. No option consents to abandoning its output.

## Fix

The claim of a sink tells whether its destination rolls files, whatever the table's options now say. The job's record keeps that for the attempt, and each
checkpoint lists the sinks that do not (`direct_sink_indexes`). Such a sink may be removed, renamed or moved if the checkpoint has no pending output.

A rolling sink, a checkpoint with pending output of any sink, and a checkpoint of release 0.2.0 may have rows that only the old
destination can make visible. Their refusal names `sink.skip.unpublished-output` with the checkpoint's id, which consents to losing them. The pending
checkpoints then list the sink in `skipped_sink_indexes`, so that its staged rows reach neither destination. The option is refused while another table
writes the destination, whose marker would pass the lost rows. For a query that fails, the refusal also names the way that loses nothing: repair or
replace the query first.

## Test

`test_a_savepoint_that_its_sink_refuses_is_restored_with_a_new_sink` and `test_a_sink_whose_topic_was_deleted_is_removed` in
`tests/integration/job_changes/test_edit_remedies.py`. The controls stop the job first.
`test_lost_sink.py` has the other sinks and edits, the refusal with
pending output, the consent, and a failed query that is removed with its sink.

## After the final checkpoint

A bounded job was killed after its final checkpoint and before a Kafka sink had committed, and the topic was deleted. Every edit was
refused, because a final manifest had to match the job. An undrained final manifest now accepts an edit that only moves or removes sinks,
with the same consent. `test_a_sink_that_is_lost_after_the_final_checkpoint_is_moved_or_removed` in `tests/integration/file_sinks/test_lost_sink.py`
fails without that.
