# Bug 259: `reconcile` fails on a CSV sink with a NULL number

Found by the tester of the formats' and tools' fixes. It is a remaining case of bug 140. Commits 256570b and 897b4eb have it too.

## How it showed

One row of a CSV sink has a NULL BIGINT key, long before the boundary. `reconcile --publish` fails with "a committed row of sink
`results` has no session", so no session is published. A NULL sum in a session at the boundary fails it with "cannot read its own
row". With a `csv.null-literal`, or without a NULL, the sessions are published.

## The promise

`reconcile --publish` writes each missing session (VA18), for a sink that has its start, end and keys (VA19).

## The cause

CSV writes NULL as an empty field. `PayloadDecoder` reads the row as a source would, to which an empty field is an invalid number.

## The fix

`PayloadDecoder` reads a CSV sink without a `csv.null-literal` as if that were empty, except that an empty string stays one.
`diff` and `verify` use the same decoder, so they now find the window of such a row too.

## The test

`test_a_csv_sink_may_have_a_null_number` in `tests/integration/cutover/test_reconcile_sink_rows.py`.
It failed before the fix.
`test_a_csv_session_with_a_null_key_is_published_once` has the NULL at the boundary.
