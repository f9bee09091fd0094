# Bug 531: a failover to a synchronous standby loses rows

The tester of the connectors cut the link to a synchronous standby while a part's COMMIT waited, let the sink retry, and promoted the standby.
It had 0 of 1,000 rows behind a complete marker.

A commit becomes visible on the primary once its waiting session ends, by a termination or a restart. The retry found the part's entry in the unit
table, rolled back, and counted the part as published. No statement had waited for the standby.

The invariant: a part counts as published only after a commit that this process has seen confirmed. A retry that finds the entry now updates it
and commits. The log is a sequence, so that confirmation covers the earlier commit. The claim's insertion and the marker's update had the same
shortcut, and now write too. Comparing `pg_stat_replication` with the log position was not built: it needs a privilege, and repeats the server's
quorum rules.

The cost is one small commit for each repeated part. Tests: `test_unconfirmed_commit_does_not_count_as_published` and
`test_synchronous_failover_of_a_running_job_loses_no_row`, both with a real standby.
