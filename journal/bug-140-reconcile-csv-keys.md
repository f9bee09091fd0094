# Bug 140: `reconcile` repeats a session with a NULL key in a CSV sink, and fails on a key with a line feed

Found by the tester of the operator's tools, at commit 256570b.

## How it showed

At a rollback, the first `reconcile --publish` writes a session whose STRING key is NULL, and prints `pending` for
another session. The repeated command publishes it again, and prints `reconciled`. A third command published a third
copy. Once the CSV files have a row whose key has a line feed, every command fails with "a committed row of sink
`sessions` has no session", so pending sessions are never published. Keys with spaces, quotes or non-ASCII letters are
published once.

## Promise

A repeated `reconcile --publish` publishes nothing twice (docs/changing-jobs.md).

## Cause

`SessionHandover::ReadCommittedSessions` decodes the sink's rows and compares their keys with the input's. CSV writes
NULL as an empty field, which decodes as the empty string, so the committed row belongs to no session.
`FileSink::SplitRecords` splits a file at every line feed, also inside quotes.

## Fix

Each key of the input is written and read with the sink's format before it is compared, which covers any value that a
format changes. Keys that then look alike, as NULL and the empty string, are resolved as in
[bug 118](bug-118-reconcile-keys-and-edits.md). `JoinRecordLines` lets the format's splitter decide where a record ends, in
the sink's files and in Flink's directory. It passes on blank lines, which the splitter alone would hide from `verify`, at the
cost of one copy of each line.

## Test

`test_a_repeated_command_publishes_a_session_once` in `tests/integration/cutover/test_reconcile_command.py`. Its last two cases
fail with commit 897b4eb.
