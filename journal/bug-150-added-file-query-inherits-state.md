# Bug 150: A query that is added over files which a Kafka query also reads fails the job

Found by the tester of the operator's tools, at commit 256570b.

## How it showed

A query unites DOUBLE sums over a Kafka table and over a table of files. An edit adds such a sum over the files alone,
with the same key. The change is accepted, and the whole job then fails with "the checkpoint has 'WindowAggregate ...'
in append order, from which it cannot return to watermark order; restore the 'scan.order' of its tables". No table has
that option. With BIGINT sums, which use a combiner, the edit works.

## Promise

A query can be added while the others continue unchanged, and a refusal comes before the job starts, with status 2
(docs/changing-jobs.md, docs/configuration.md).

## Cause

An ordered aggregate's state id (`NameOrderedState`) depends on its input and keys, but not on the query's start. The
new operator runs in watermark order, and has the base id of the existing one in append order. `InheritOperatorState`
(runtime/input/state_inheritance.cpp) takes it for the same operator with a changed order.

## Fix

An operator inherits state only if one of its queries started before the restored checkpoint.

## Test

`test_a_query_is_added_over_files_that_a_kafka_query_reads` in `tests/integration/job_changes/test_edit_sequences.py`, which also resumes on two
nodes. The DOUBLE case fails without the fix.
