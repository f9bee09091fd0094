# Bug 651: a view over a function is copied as empty during a reload

The tester of the PostgreSQL fixes started a job on a view over a PL/pgSQL function, while another transaction ran `TRUNCATE` and `INSERT` on the function's
table. The job read 0 of 100 rows for good, and `verify` passed. This is the remainder of [bug 530](bug-530-source-copies-a-rewritten-table-as-empty.md):
its `LIMIT 0` calls no function, so the COPY was again the first statement to lock the table. A function in a row-level security policy had the same effect.

No statement can take such locks in advance, since a function may choose its tables by the data. So the invariant is now checked afterwards: no table that the
transaction has locked has another file, name or identity in `pg_class` than before the COPY. Otherwise the source repeats the COPY in the same transaction, which
keeps the locks, and a command that reads a sink reports an error instead of a verdict.

| Option | Outcome |
|---|---|
| Run the view once before the COPY | Not built: it doubles the work for all views. |
| Repeat whenever the COPY gains a lock | Built first, and replaced: it copies each view over a function twice, and a function that creates a temporary table failed at its second call. |
| Repeat in a new transaction | Not built: a table that is reloaded more often than the copy takes would never be read. |
| Repeat only after a rewrite | Chosen. |

The cost is one more round trip for each copy, and two scans of `pg_class` for a view or a table with row-level security. If the user cannot read `pg_locks`, a
rewrite of any table counts, and the copy is repeated at most three times. The check does not see a table of another server, behind a foreign table, nor one that
only a parallel worker has locked; neither was tried. Tests: those with `function` in their names in `test_jdbc_table_changes.py`.
