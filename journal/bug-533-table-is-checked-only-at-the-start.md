# Bug 533: a sink's table is checked only at the start

The testers of the connectors and of the leads found four forms. A partition that was created UNLOGGED under a running job, an UNLOGGED or foreign
table behind a view, and a reload with `synchronous_commit = off` each lost rows in a crash of the server. A table that replaced the sink's
received 200 rows, which counted as published.

Only `Claim` checked the table, and only the named relation and its partitions. `BeginPart` read the marker row before the COPY waited for the
table's lock and resolved its name again. A session set `synchronous_commit` only if it was off, so it adopted a reload.

The invariant is that of [bug 530](bug-530-source-copies-a-rewritten-table-as-empty.md). A part's transaction locks the table, and then reads its
marker row and its columns. Before COMMIT it asks `pg_locks` which tables it has written, and fails for an UNLOGGED or foreign one. That covers views,
rules, triggers and a partition that is attached meanwhile, which no walk of the catalog could. A session always sets `synchronous_commit`.

The unit's advisory lock must come before the table's lock. Otherwise DDL that waits for a paused writer would queue the session that must end that writer.

The cost is up to four more statements for each part, and a trigger may no longer write an UNLOGGED side table. Tests: `test_jdbc_table_changes.py`.
