# Bug 640: a sink in a clone of the job's database fails the job

The tester of the PostgreSQL fixes added a sink in a database that was created from the job's own as a template. The job failed with "has lost rows". The clone had the marker row, and so the same destination id, and each table's units
were demanded in the other database.

A new sink that reports the id of another sink of the job must now be the same table, by the server's start time, the database's name and the table's oid. Otherwise the edit is refused, and the error says to delete the copied row.
Giving the copy a new id was not built: the job cannot tell which of the two is the original after a move, and the copy may have rows.

The cost is that such an edit needs both sinks' servers. Test: `test_sink_in_a_cloned_database_is_refused_until_its_marker_row_is_deleted`.
