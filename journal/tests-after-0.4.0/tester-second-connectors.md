# Clients and connectors, at commit d76abf47

The servers were PostgreSQL 15, Kafka 4.1 and MinIO. Each find repeated at least twice, and passes under its control. Flink was not run.

## Finds

| Bug | What happens | Needs | Remainder of |
|---|---|---|---|
| 673 | One node writes a large checkpoint in concurrent transactions. A trigger that drops duplicates leaves 150 rows instead of 50, and a foreign key to the same table rejects a valid row. | Such a table, and over 512 KiB of output | 631 |
| 674 | A source over a foreign table copies 0 of 1,000 rows, and `verify` passes. | A remote reload at the job's start | 530, 667 |
| 682 | A PostgreSQL table's marker ignores the job's sink into its partition or view: it covers 10 rows, and later 16. | Two such sinks | 619 |
| 690 | `reconcile --publish` writes a `fixed` upsert topic to another partition than 0, so 20 of 20 keys keep a stale last message. | That partitioner | 524 |
| 676 | A cluster stores the literal password of `${env:URL}?password=...`. | A URL without `://` in the SQL | 567 |
| 677 | An empty Kafka trust store makes the client trust the system's authorities. | An empty variable | 565, 566 |
| 675 | A row that violates a deferred constraint gets no id, and cannot be skipped. | Such a constraint | |
| 693 | A source fails if its event time is computed from a `json` column. | Plain use | 612 |
| 691 | On a cluster, a relative `sslrootcert` or registry trust store starts at the node's directory. | A relative path | |
| 683 | `verify` rejects an upsert topic with a NULL raw value. | That format | |
| 684 | `verify` fails on a Parquet sink's success file whose name lacks `_`. | Such a name | |

Release 0.4.0 also shows 673, 674 and 693, and gives no id in 675. The others were not run on it.

## Held

| Area | Tried | Result |
|---|---|---|
| Full volumes | Two runs of 150 s on three nodes, with 27 fills and some kills: a directory store and two file sinks, and three MinIO servers. The sinks were rolled and plain files, Kafka, and PostgreSQL appends and upserts. | 47,370 and 47,130 ids once in each sink. Output resumed within 3 s of freeing the space, after a resubmission if the job had failed. |
| A full store for 60 s | A directory, and the first and the last of three S3 servers. | `run` on a directory ends with the cause. On S3 it waits, no parts accumulate, and it continues. |
| A gateway's 404 | 113 outages of 20 ms to 3 s before one and three S3 servers, with kills. | 60,780 and 61,500 ids once, and `verify` passed. |
| Keyed sinks over TLS | 24 faults: kills, pauses, cut connections, password rotations, a full tablespace, and crashes of PostgreSQL and the broker. The sinks were views, a partitioned table, and `fixed` and hashed upsert topics. | 458,103 records; all five sinks equal a model in Python. A second run is void: the test's producer stalled after 21,300 records, which `verify` confirmed. |
| 666 | 12 unusual column names in the loop, and a view over a table with a rule. | Right rows. Only a column named `_lockstep_tid` fails, outside that count. |
| Parquet (564) | 29 files: 10 map annotations, legacy lists, enums, extreme times and wrong types. | Right rows or a clear error. |
| Sink formats | 52 file jobs in four formats and 19 Kafka jobs with unusual keys and values. | `verify` passed each job that finished, except 683. |
| File sources (560) | 19 partition values, and 8 odd files and links. | The expected values or a clear error. |
| PostgreSQL values | 16 jobs with rare types, functions and keys. | As documented, except 682. |

Only read: 529, 556 to 558, 561, 563, 655, the `jdbc` part of 521, Debezium, and OAuth. 559 and 562 have no fix.

## Leads

Seen:

- With several S3 servers, a gateway's 404 failed the job in 19 of 54 outages. Some of these errors claim that a server lacks its data, and advise accepting its loss. With one server, none did.
- While a server that holds parts is full, the job stays `running` without a checkpoint, and nodes are excluded in turn. `status` gives the cause only for the lost node.
- A gzip file with trailing zero padding fails the job.
- A Parquet DATE cannot be read as INT, nor a plain INT64 as TIMESTAMP. Both are documented, but Flink may accept them.

From the code only:

- The OAuth token endpoint accepts `http://`, against S9.
- `delete` needs a write to the log, so it cannot free a completely full store.
- A refused credential fails a job that has started but has no checkpoint yet, so a rotation in its first interval does.
- A rotated `${file:...}` password inside a PostgreSQL URL is URL-decoded, so one with `+` or `%` is refused for good.
- A Kafka client certificate is read again only after five kinds of TLS alert; `certificate_revoked` and `decrypt_error` are not among them.
