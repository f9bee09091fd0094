# Bug 532: after an asynchronous failover, the marker passes the lost rows

The tester of the leads cut the replication link, crashed the primary 50 records later, and promoted the standby. The job continued without a warning. Its marker covered 12 windows,
of which the table had 7. The standby's marker row named an ancestor of the job's checkpoint, which was all that the sink required.

The invariant: a session writes a part, or raises the marker, only after it has seen that its database has every unit that the job counts as published.

| Option | Outcome |
|---|---|
| Require the marker row to have the value that the leader last wrote | Not enough. Rows can be lost after that write and before the next, and the leader does not know which checkpoints have rows. It also fails a job that has lost only a marker. |
| Compare the server's timeline | Not built: a harmless failover changes it, and a restored disk does not. |
| Keep the evidence in the manifest | Not enough. The last checkpoint of a stop is published after its manifest is written. |
| Keep each shard's last unit in the job's record | Chosen. |

A database loses the end of its history. A publisher writes a unit only if the database has its previous one, so the last unit of each shard stands for all. Nodes report those with their
progress. The leader puts them into the `JobRecord`, and so into the log entry that releases their output or ends the job, and a savepoint copies them. The claim, each part and each update of the
marker check that a unit is covered by the marker row, or has all its parts in the unit table.

The store has normally released the lost output, so the job fails, also at each resume. `sink.skip.lost-output` accepts the loss and keeps the state. Writing the rows again would need the store to keep output
until every standby has it, and the sink does not know the standbys.

The cost is one statement for each part while a unit is uncovered, and about 20 bytes in each log entry for each shard of a `jdbc` sink. Rows that release 0.4.0 has published are not checked. Test:
`test_marker_does_not_pass_rows_that_an_asynchronous_standby_lacks`, for a running and a stopped job.
