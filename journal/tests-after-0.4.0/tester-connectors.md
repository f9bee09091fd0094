# Connectors, at commit 042f7911

The servers were PostgreSQL 15, Kafka 4.1 and MinIO. Each find's directory has its report and script, with a copy of `common.py`.

## Finds

| Find | What happens | Needs |
|---|---|---|
| 612 | A `jdbc` source sorts by the columns of a computed event time, and drops punctual rows: 248 to 641 of 1,000 are counted, where Flink counts all. `verify` passes. | Plain use |
| 613 | A source with one S3 endpoint reads 6,000 to 10,000 of the 30,000 rows of a sink on three servers, and `verify` passes. | A wrong setting, to which an error leads |
| 616 | In a shared path, the hourly table's delay gives the daily table's partition a success file after 11 of 144 rows. | Plain use |
| 619 | A partitioned sink's marker ignores a table that writes one of its partition directories. | A rare layout |
| 620 | The suggested skip entry does not match a single S3 object in a bucket such as `data`. | Plain use |
| 622 | A roll passes a pending file that exists but is not listed, and loses 50 of 100 rows behind a complete marker. | A stale listing, or a value that MinIO does not list |
| 623 | A follower with only the first of a sink's servers is accepted, and a kill repeats about 190 rows. | A directory store, one wrong environment and a kill |

## Held

| Area | Tried | Result |
|---|---|---|
| Three S3 servers | Two runs of 120 and 130 s on three nodes, with 45 faults: kills, stops and pauses of nodes, kills and pauses of servers, and resubmissions. Two tables shared a rolled, partitioned path, another path did not roll, and a consumer deleted published files. | None of 25,000 ids was lost or repeated in either path. In 350 observations, no marker or success file preceded a row. |
| File sources | 86 random jobs, each killed up to 8 times: JSON, CSV, Avro and Parquet; plain, in append order and as Connect archives; partition, metadata and nested columns in any position; small pages and blocks. | All equal a model in Python. |
| Compression | 40 files of many gzip members or zstd frames, also empty and skippable ones, in one run. | 310,009 of 310,009 rows. |
| Kafka sinks | 170 s with 6 kills, 9 pauses and 7 quiet periods, while transactional ids, producer ids, output and transaction markers expired within seconds. | 14,672 rows once, and upserts in order. |
| Kafka markers | 32 jobs with 160 sinks, drawn from 25 kinds of query, in four zones and across clock changes. Most sinks had only 1 to 10 markers. | No row followed the `end_offsets` of a marker that covers it, except HOP rows in one job across a repeated hour. That fits the documented second occurrence, and was not traced further. |
| Success files | Records a year ahead, in both orders; a quiet topic with rolling and `process-time`. | No early file, and the quiet sink rolled. |
| Partition values on S3 | 1,500 rows with random values in a rolled path, and 18 unusual values. | `verify` agrees; the exception is find 622. |
| PostgreSQL | Empty strings, `\.`, no used column, a key without other columns, a routing trigger. | Right rows. |
| Timestamps | Microseconds in a TIMESTAMP(3) of Parquet, in four queries. | The same rows as from JSON. |

The HTTP API was only read, apart from `submit`, `status` and `stop` in these runs. Protobuf, Debezium and the schema registry were only read, in part.

## Leads

Seen once:

- After a live edit of a rolling CSV sink's column order and delimiter, one rolled file has rows of both layouts. By the code, two CSV tables with different columns in one rolled path are merged too.
- A sink at `file://localhost/data/out` writes to `localhost/data/out` below the working directory, without an error.
- A success file whose name does not start with `_` makes `verify` of a Parquet sink fail on an empty file.
- The keys `'a'` and `'a '` are one row in a `char(n)` primary key, as with the signed zeros of bug 554.
- The partition times `2027-01`, `20270106` and `2027-01-06 13` give NULL in the cast that the default extractor uses, so an unbounded job would write no success file, and it has no warning for that.

From the code only:

- A roll uses `std::tmpfile`, which ignores `TMPDIR` and `--spill-directory`, for up to 1 GB.
- A reader accepts a file's end before the size that was listed. A file that is being rewritten in place, or a follower's shorter copy, would lose rows without an error.
- Two tables of one job that write one PostgreSQL table through a parent and a partition, or with different `sink.marker-table`s, have separate markers, as in find 619.
- If only one of two tables of a new path has rolling options, their concurrent claims decide whether the path rolls.
- Any status 404 without `NoSuchBucket`, such as a gateway's while S3 restarts, counts as a missing object. A registry's 404 makes a record malformed without trying the next URL, and suggests skipping it.
- `DirectoryStore` syncs the entry of a top-level partition directory once in each process, also if a consumer has removed it and a late row creates it again.
- A Connect archive does not check finished files on resume.
