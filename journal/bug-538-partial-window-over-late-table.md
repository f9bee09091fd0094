# Bug 538: a query over a table that starts late emits a partial window

Found by the tester of edits, and for a switch by the tester of the remaining leads.

**How it showed.** A window query that was added over a `LIKE` copy of a `latest-offset` table counted 3 of 10 records in its first window. The marker passed that window without a gap,
and `verify` passed. A switch to such a copy that already had a query, but no current record, lost one window and emitted a partial one.

**Cause.** A new query's first window followed the rows that the job had read from its tables. The records before a table's start offsets are missed just as those rows are, but were
checked only in a switch, and only for a table without positions.

**Fix.** `job_change/late_starts.h` bounds the event times of those records for every new query with windows, with the search of a cutover. The first window, the gap and the switch time
follow that bound. The edit stores the listing that it has checked, and a later change of the startup options is checked again. A query with unbounded history is refused if the records
still exist or its sink has had another query, since no window is then known to be whole.

| Option | Verdict |
|---|---|
| Refuse every late start, as a cutover does | Not built. After retention every copy starts late, and the edit, unlike a cutover, is free to choose its first window. |
| Take the bound whatever it is | Built first. One record of the year 2500 would then keep the query from ever emitting, so a bound over a day in the future is refused. |

**Cost.** Such an edit reads at least 1,024 offsets before the start of each partition of which the job has read fewer rows. A query over a copy of a topic with expired records omits its first,
partial window, and its sink gets a gap to acknowledge. The search shares [bug 406](bug-406-cutover-lookback.md).

**Tests.** `tests/integration/job_changes/test_table_copies.py`.

## Stragglers as the only evidence

**How it showed.** A table had read one straggler since its late start, and a malformed record preceded that start. A switch to the table lost a window's first records.

**Cause.** If the search gave no bound, its whole result was dropped in favour of the rows that the job had read, however few. A single retained straggler also counted as a bound for the expired records.

**Fix.** That fallback is deleted, and each of its three cases has its own evidence. A malformed record is skipped, and the others give the bound. A record far in the future refuses the edit, as for an unread table. Expired
records need 16 rows, or another table that has read them; without either, nothing bounds them and the edit is refused.

**Cost.** An edit over a topic with expired records and fewer than 16 rows needs `scan.history.trust-start`, unless another table has read them.

**Tests.** `straggler_after_malformed_record` and `test_stragglers_do_not_bound_the_records_before_a_late_start` in `test_table_copies.py`.
