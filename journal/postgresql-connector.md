# The PostgreSQL connector

**Problem.** JDBC alone blocked 20 of 56 public Flink SQL jobs. A sink has to be exactly once without prepared transactions, which a default server disables.

## Recording progress

| Option | Outcome |
|---|---|
| One row for each shard with its last checkpoint | Rejected on paper. Two declared tables can name one database table, and `writer_index` numbers them anew in each checkpoint, so one table's later unit would hide the other's earlier one. |
| Lock the marker row in each transaction | Rejected on paper. It serializes all writers, and a paused node blocks the leader. |
| One row for each unit, pruned by the leader | Chosen. The primary key is the fence. The marker row is read after the insertion, so pruning opens no gap. |

The completeness marker cannot share a transaction with the rows, because a checkpoint has one transaction for each writer. It changes by compare-and-swap in one statement.

A node that is paused in a transaction holds the unit's key. `idle_in_transaction_session_timeout` does not apply within a COPY, and would also end a healthy writer
that waits for the store. So the successor finds the session by an advisory lock and terminates it, which a role may do to its own sessions.

Forty sinks on three nodes would exceed the server's 100 sessions, so a process pools 8 for each endpoint.

## Concurrent transactions

The first version wrote a unit in one transaction, and so used one core of the server: 0.37 million rows per second beside Flink's 0.31 with four sessions (one run of
`bench/run_connectors.py` with 1.5 million rows, on a loaded machine). A unit is now written in rounds of 8 MiB, each in up to 8 parts with their own rows in the unit table.

One later run of the same size, with 4 threads for each engine, on a machine with a load of 25 or more. Wall times include start-up, which takes Flink 7 to 18 s there, and
Lockstep had 8 sessions to Flink's 4. So these do not show whether the goal of twice Flink's rate is met; that needs a quiet machine.

| Case | Wall time, Lockstep and Flink | CPU-s per million rows, without the server |
|---|---|---|
| Append | 3.4 and 26.3 s | 1.65 and 9.59 |
| Upsert | 13.9 and 19.2 s | 2.71 and 20.37 |
| Source | 3.7 and 17.5 s | 3.36 and 7.82 |

Two later changes, as wall times of a whole job with a million rows, alternating on a loaded machine with the database in memory:

| Version | Append, s | Upsert, s |
|---|---|---|
| Before | 1.68, 1.39, 1.43 | 4.89, 4.72, 4.83 |
| A plain COPY under a savepoint first, until one is rejected | 1.38, 1.40, 1.49 | 2.86, 2.65, 2.56 |
| Also loading the next round during the writes, and no barrier between rounds of appends | 1.14, 1.26, 1.27 | 2.45, 2.56, 2.87 |

Twice Flink's rate is still not shown. Single runs of `bench/run_connectors.py` with 2 million rows and 8 sessions each, at loads from 40 to 160, gave in million rows per second:
appends 0.55 beside Flink's 0.40 and, after the second change, 0.46 beside 0.15; upserts 0.23 beside 0.14. Flink's own rate varied more than the ratio in question.

## Upserts

Units of different shards have no order, so after rescaling an older total could replace a newer one. A sink with a key therefore has a `SinkPartitioner`, like a topic, and
the rule of `upsert-kafka` that the key must identify a window. `verify` releases an expected row only if a later row with its key is in the table.

## Keeping a source's rows

| Location | Outcome |
|---|---|
| The partition's descriptor | Needs no other change, but every checkpoint would repeat the rows. |
| A copy in the database | Needs CREATE on a source, fails on a replica, and leaves the store incomplete. |
| Objects in the store, named by content | Chosen. A repeated listing of an unchanged table adds nothing. |

A key that is only a hash can never be deleted safely: another job, or a later listing, may have found the object and rely on it. Keys now start with the job and the checkpoint that
the listing continues. A saved checkpoint deletes the unreferenced keys below its own id, which no later listing can produce, so a deletion may run arbitrarily late.
The first version did that at a definition's first checkpoint, and missed a restart that copies the table again without an edit. It runs at each attempt's first checkpoint, and when a job ends.

## Wrong guesses

- That the server returns the text that it was given. It prints `1e+21`, keeps a `numeric`'s own scale, and rounds half a unit of a timestamp away from the year 2000. Both sides of a comparison are now decoded and encoded again.
- That libpq gives the SQLSTATE of a refused login. Only the verbose message has it, and verbosity can be set only on a nonblocking connection.

## Bugs that independent tests found

**Bug 444: two declarations of one table lost all rows of one.** A unit's key had `OutputUnit::writer_index`, which each node computes by counting its own units with that
shard index. That is unique for files, where one node publishes a shard of all sinks. The writers of a sink with a PRIMARY KEY start at another node for each table, so two
nodes both counted 0, and the second took the first one's entry as its own: 150 of 300 rows on 2 or 3 nodes, with exit status 0. The existing test shared a table only between
two appending sinks. Counting over all nodes' units would need every part's index on every node. The key now has the table id, which no edit or placement changes.

**Bug 442: an edit moved values into other columns.** Staged lines are positional, and the COPY statement names the current declaration's columns. After a failure with unpublished
rows, swapping two BIGINT columns in the SQL wrote each into the other, and adding one left a job that could not publish. A new key would also divide a half-published unit into
other parts. Avro's check of the file header is now that of `SinkProperties::staged_layout`. Storing the column names in each segment would permit such edits, but not a changed key.

**Bug 443: the COPY parser converted a number to its DECIMAL without a trace.** In the source, an overflow was a NULL that `audit` did not count: the parser was written while bug 432 was
fixed in the others. In `verify`, 1.254 in the table equalled an expected 1.25, and 99999999 an expected NULL. A comparison now keeps the text of such a row. Timestamps are still
rounded, since the sink writes digits beyond the declared precision, as Flink does, and staged rows are read without the server.

**Bug 449: an UNLOGGED table was accepted,** although crash recovery empties it while the marker stays. Making the markers unlogged too would only turn the loss into a failure, so the claim refuses it.

**Bug 446: `verify` reported correct rows as different** if two declarations of one table had other columns, or another order, because it reads all rows through the first. Comparing
the union of the columns would need their defaults and the result of partial upserts, so such a difference is now undecided. Parquet sinks with one directory are read in the same way.

**Bug 452: a PRIMARY KEY hid a sink's window and keys from `verify --from`, `diff` and `reconcile`.** Key columns are NOT NULL, and the lineage took their check for a computation.
That held for every NOT NULL column of any sink, but each upsert sink has its window column in the key.

**Bug 470: the plain COPY appended a second row for a key.** It equals an upsert only while the key has a unique index, which only a new claim checked. After `DROP INDEX`, the table kept the totals 1 and 2 of
one key, without an error. A check at every claim would miss an index that is dropped during an attempt. So each such transaction first runs `EXPLAIN INSERT ... ON CONFLICT (key)`:
the server applies its own rule for the index, and locks the table. That adds one round trip to a part; its cost was not measured.
