# Bug 477: `diff` could not compare a Parquet sink with the reference's output

`reference --output-directory` writes JSON lines for a Parquet sink. Following the guide to developing a query with such a sink gave two wrong results for 176 equal rows:

| Command | Result |
|---|---|
| `diff job.sql expected` | Status 3: it read the lines as a damaged Parquet file. |
| `diff expected output` | "176 of 176 rows only in the first directory", and binary data on the terminal |

| Option | Decision |
|---|---|
| The reference writes Parquet. | Rejected: its output is meant to be read and committed as text, and the bytes would still differ. |
| Take any file without Parquet's magic bytes for lines. | Rejected: an empty or damaged file of Flink would give missing rows instead of an error. |
| Take only the reference's file name for lines. | Chosen. |

Two directories have no declared schema, so `diff` refuses Parquet files that differ, and names the form with a job.
Binary Kafka messages have the same limit in a directory, since a message can contain a line break. That is now documented.
