# Bug 537: moving a stateless query to another table of its topic loses and repeats rows

Found by the tester of edits, and for a directory by the tester of the remaining leads.

**How it showed.** Ten live edits moved a query between `events` and `events_copy LIKE events`. Of 194,360 rows, 287 were lost and 336 repeated. No gap was printed.

**Cause.** The checks compared the two positions of the new query's own table, and never those of the table that the removed query had read.

**Fix.** A removed query records its positions by partition (`RemovedQuery.tables`). `job_change/moved_queries.h` compares them with those of a new query of that sink that emits its rows at once.
The edit is refused if it would repeat a record, also one of a query that an earlier edit has removed, or omit one of the query that it replaces.

Moving the query's positions with it was the other option. Queries share the positions of a table, so that would need a pipeline for each query, for a rare edit.

**Cost.** Under load, such a move needs a new sink. Each removed query keeps about 13 bytes for each partition in the job's definition. A query that release 0.4.0 has removed has no positions, and is not compared.

**Tests.** `tests/integration/job_changes/test_table_copies.py`.
