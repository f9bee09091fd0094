# Bug 46: The layout of a CSV or Avro source changes unnoticed

Found by the testers of the operator's tools, of the leads about edits and of the known issues, at commit 256570b.

## How it showed

Swapping two columns of a CSV or Kafka `avro` source needed no flag, and the totals were 1000, 505 and 10 instead of 1000 each. Adding
`csv.ignore-parse-errors` to a file with blank lines failed the resume with "the file was changed", or made `verify` report a difference.

## Cause

The identity knew a field only by name and type. The option is classed as harmless, but makes each blank line a record with an offset.

## Fix

The identity of a source has a `SourceLayout`: the position of each used field in a positional format, for Avro with the encodings of
all preceding fields, and whether blank lines are records. Another position is a change of results. Another numbering is refused, as
the saved offsets depend on it; that also covers a second column in a table with one. Giving the option another class was rejected:
checkpoints of 0.2.0 lack harmless options, so an unchanged job would have been refused.

An earlier checkpoint takes its layouts from the stored SQL. `lockstep run` stored none, so its first resume adopts those of the SQL
that it is given.

The cost: a job over CSV files passes a malformed record only with `scan.skip.records`.

## Test

The first three tests of `tests/integration/job_changes/test_source_changes.py` fail without the fix, except for the JSON control.
