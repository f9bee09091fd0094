# Bug 158: `topic-pattern` reads the marker topic of a Lockstep sink

Found by the tester of the connectors, at commit 256570b.

## How it showed

One job writes 10 rows to the topic `eu-invoices`, and a second job reads `'topic-pattern' = '.*-invoices'`. The second
job commits 17 rows and exits with 0. The other 7 are the records of `_lockstep.eu-invoices`, decoded as JSON with NULL
in every column. No fault is needed. Any pattern that starts with a wildcard matches the default marker topic.

## Promise

Committed rows equal those of Flink (docs/equality.md), whose sink creates no second topic, and a consumer sees each row
exactly once (docs/kafka.md, Sink).

## Cause

The default marker topic is `_lockstep.` followed by the output topic, so it shares every suffix with it.
`PartitionLister::FindTopics` leaves out only the topics that the broker calls internal. Filtering there would not help
other consumers that subscribe by pattern, such as a Flink job that is not migrated yet; a name that does not end with
the output topic would.

## Fix

A pattern leaves out the topics that start with `_lockstep.`, unless it starts with `_lockstep` itself. The default name
stays, because every existing job finds its progress under it. So other consumers, and a `sink.marker-topic` with another
prefix, still need a pattern that excludes the topic. A job that already reads a marker topic keeps it.

## Test

`test_topic_pattern_reads_only_the_rows_of_a_sink` in `tests/integration/formats/test_connector_differences.py`.
