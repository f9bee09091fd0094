# Bug 25: an older store published rows behind another branch's marker

**Found by** the life-cycle fuzzer, in 2 of 5,000 sequences. The tester of the known issues made it deterministic.

**Symptom.** An edited job raised the marker without publishing a row. An older copy of its store was then accepted, published a window
behind that marker, and erased the marker's gaps.

**Cause.** Only rows counted for a sink's [ancestry](sink-ancestry.md).

**Fix.** A marker has its writer's branch, a hash of what decides the sink's rows, and the watermark up to which other hashes had raised it.
`PublishedMarker::ConflictsWith` refuses a job that does not descend from the marker if another plan has raised it beyond the job's own
watermark. Both sinks check that in the claim, before rows and before each marker. A marker's writer also checks the ancestry of the rows.

| Option | Outcome |
|---|---|
| Every marker is a publication | No savepoint of a running job could be restored into its sinks. |
| Fail at the first row that is due behind the marker | Staged rows have no due times, and that row would already be checkpointed. |
| Equal hashes only | Accepts a branch whose edit was reverted after it had suppressed rows, and refuses an edit of a restored job that has caught up. |

**Limits.** Two copies with one plan can differ by their overrides: one drops a partition's records as idle and raises the marker without a row,
and the other keeps them. Markers of 0.2.0 have no branch and bind nobody.

**Cost.** Two more requests for each file marker and each commit, and one fetch for each Kafka marker.

**Test.** `tests/integration/completeness/test_marker_ancestry.py`. The fuzzer's seeds
1130413 and 1141103 passed three runs each, as did 60 other sequences.

## Copies that differ by their overrides

**Fix for idleness.** The plan hash of a stateful query on an unbounded table with an idle timeout includes the attempt's branch. So a copy that
is behind a marker from which it does not descend is refused at its start. `test_a_copy_that_keeps_other_records_publishes_nothing_behind_the_marker`
fails with 897b4eb. The cost: a savepoint of such a job that kept running cannot be restored into its sinks once their marker has moved, even
if no partition was idle. Comparing the overrides instead would miss a partition that was idle before the savepoint and returns earlier in the copy.

## Copies that read a delayed record differently

**Symptom.** Without an idle timeout, a record that is appended long after its Kafka timestamp is late for the running job and punctual for a
copy that reads it as a backlog. The original need not have read that record, so nothing that it writes can show the difference.

**Fix.** Two copies differ behind a marker only if a row can be due between the copy's watermark and the marker. `FindRepeatableWatermark` returns the
watermark before the next fire time of each query on a live table, and a foreign marker beyond it refuses the copy. This replaces the branch in the
plan hash, so a job with an idle timeout can be restored again while no window has closed.

| Option | Outcome |
|---|---|
| Refuse every copy behind a marker | It ends the restore of a running job's savepoint. |
| The copy omits the windows behind the marker | It would lose the row of a record that its own audit counts as accepted. |

**Cost.** A savepoint of a job that went on to close only windows without rows needs new sinks, as it does after a window with rows.

**Test.** `test_a_copy_publishes_no_delayed_record_behind_the_marker` fails with 6cdd2df.

## Two copies that pass each other on files

**Symptom.** With one request held by a proxy, an edited copy raised the marker past a window while the other copy published that window's row. That happened with either one delayed.

**Cause.** A marker's writer checked the commit log, and a publisher the marker, but each then wrote the other object.

**Fix.** The marker is first entered into the commit log, whose conditional create thus decides between the two. That is omitted if the log already has the marker's checkpoint, since every copy that may still publish descends from it.

| Option | Outcome |
|---|---|
| Check the marker again after the commit | Not built. It misses a delayed marker, and a copy that fails there has already excluded the other. |
| Number the markers consecutively, and let a new branch take the next number | Not built, for the second reason. |

**Cost.** A marker of a checkpoint without rows takes three more requests by the leader: a create, a listing and a deletion.

**Test.** `test_no_row_follows_the_marker_of_a_copy_with_another_query` in `test_concurrent_copies.py`.
