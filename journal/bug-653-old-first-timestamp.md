# Bug 653: one old timestamp in a topic's first record expires a joined file

Found by the tester of the timing fixes. It is the remainder of bug 511, and it is open.

## How it showed

A live job joined a file with an empty `CreateTime` topic under a TTL of 1 h. The first record had a timestamp of 2 h ago, and the join emitted 0 of 100 rows.

## Cause

The TTL clock starts at the first timestamp, so the second record advances it by 2 h. Nothing raises the first record, because its table has no clock yet.

## State

No fix was built. A live job knows that the partition was empty a moment ago, and could raise the record to the present. That would also merge a history that is loaded into a running job's empty topic into
one tick, and a backlog cannot tell the two cases apart (bug 34).

## Test

`test_an_old_timestamp_expires_no_row_of_a_file[first]` in `test_old_first_timestamp.py` is expected to fail.
