# Bug 674: a `jdbc` source over a foreign table is copied as empty during a reload

**Found by** the tester of the connectors. The job copied 0 of 1,000 rows and exited with 0.

**Cause.** `postgres_fdw` takes its remote snapshot before it waits for the remote lock, and keeps it for the local transaction. No local catalog shows the rewrite.

**Fix.** If the transaction has locked a foreign table, the copy counts only once the next transaction gives the same rows. After four that differ, the job fails before its first row, and names the remote table
and a materialized view as ways forward. Refusing every foreign table was rejected, since most are reference data that rarely change. Holding the remote locks in a second session could deadlock behind a waiting reload.

**Cost.** Such a table is read twice, and one that changes during every read is refused. Two reloads that each begin just before one of two consecutive reads would still give an empty copy.

**Test.** `tests/integration/postgresql/test_jdbc_foreign_source.py`. The one with two reloads is expected to fail.
