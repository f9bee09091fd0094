# Partitioned sources and Kafka Connect's archives

**Problem.** A file was a partition, and its index in name order decided the canonical order. An archive has thousands of files for each Kafka partition, `+10+` sorts before
`+2+`, and an empty partition has no file. So a live job's overrides and skips named the wrong records.

## Partitions and offsets

| Option | Outcome |
|---|---|
| Keep each file a partition, and translate the overrides | Rejected on paper. A watermark is the maximum within a partition and the minimum over partitions, so the rows would differ. |
| Concatenate a partition's files | Wrong if Connect splits by record time: records that are out of order around a boundary interleave two files. |
| Merge by offset, from the name or a column | Chosen. Without the column, an overlap is an error, since nothing tells the order. |

A missing file cannot be told from a transaction marker or from compaction, so gaps fail unless the table allows them.

Listing the file names in the descriptor would add about 15 MB to each checkpoint for a month of hourly files in 256 partitions. It has their count and a hash, and each node lists
the directory again. Sizes are not in the hash, because restoring a truncated file would then end the job. The resume token nests those of the open files, which detect changes.

The first listing of an S3 table made one more request for each object. It now takes the sizes from the listing.

## PARTITIONED BY

`FileTable` presents the partition columns to the formats as metadata columns, so no decoder changed. Filters prune no directory: in a table with a watermark, each file holds it back.
Flink 2.2.0 fails on a directory with the default name ("Path should not be null or empty"), although its reader has code for it. Lockstep reads NULL, so the recorded case has none.

**Bug 471: a TIMESTAMP partition of PyArrow failed the job.** The parser took only Flink's `T` between the date and the time, and the only test of that type had Flink's directories. It now also takes a space.
