# Bug 682: a table's marker ignores the job's sink into its partition or view (partly open)

**Found by** the tester of the connectors. The marker of `invoices` covered 10 rows when it was read, and 16 later.

**Cause.** A destination is the marker row of the named relation, so the two sinks had unrelated markers. It is bug 619 for PostgreSQL.

**Fix.** If a job has a new `jdbc` sink and another one, the leader asks the server which relations show each sink's rows: the ancestors of its partitions, and the tables that its INSERT locks. A new sink that overlaps another is
refused before its first row, and a live edit leaves the job running. Both sinks can name the same table instead, which shares the marker and lets `verify` check them together. Two views of one table are accepted,
since their filters can keep them apart.

**Cost.** One transaction for each `jdbc` sink of such a job, whose servers must then all be reachable.

**Open.** Two sinks that a stored job already has are not refused, since a killed job could then neither finish its output nor move them. That includes a table that becomes a partition later. Left to try: record the relations
in `SinkDestination`, since a live edit adopts the claims of its kept sinks, and let `CompletenessTracker` add the overlapping sinks to `shared_table_indexes`.

**Test.** `tests/integration/postgresql/test_jdbc_overlapping_sinks.py`, of which `test_marker_waits_for_a_stored_sink_that_has_become_a_partition` is expected to fail.
