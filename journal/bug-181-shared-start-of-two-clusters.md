# Bug 181: Tables of one topic name in two Kafka clusters share one start

Found by the tester of the edits' fixes. Commit 256570b did not have it.

## How it showed

A job reads a topic of the same name from two Kafka clusters, with the same startup options. It is killed before its first
checkpoint and run again unchanged. That run and the next fail with "topic ... was deleted and recreated", for the second table.
Nothing was deleted. Commit 256570b resumes with the right rows.

## Promise

The same `run` command resumes, also after SIGKILL (docs/operations.md). A table's startup position is resolved once
(docs/changing-jobs.md).

## Cause

`SaveFirstListings` and `AssignSourceStarts` identify a listing by `ComputeStartHash` alone. The hash has no addresses and no table
identity, so only the first table's listing is saved, and both tables get it, with its topic id and offsets. By the code, two tables
that one edit adds collide in the same way, and a broker without topic ids would be read from the other cluster's offsets. Neither was
tried.

## Fix

A listing also has its table's name and a hash of the broker addresses and the isolation level. A table takes the listing with the same
start hash and both of those, else with the same addresses, else with the same name. The start hash now includes the consumer group
wherever a listing reads it: for `scan.bounded.mode` = `group-offsets`, and for partitions that `specific-offsets` omits.

The addresses and the isolation level are not in the start hash, because an edit of either would then resolve `latest-offset` again
and skip records. The cost: a table that changes its name and its addresses in one edit is listed again, and one that keeps its name
but moves to another cluster keeps its listing, as in release 0.2.0.

## Test

`test_topics_of_two_clusters_keep_their_starts_before_the_first_checkpoint` in `tests/integration/job_changes/test_edit_remedies.py`. The control
uses two topic names. With `is_edit`, one edit adds both tables.
