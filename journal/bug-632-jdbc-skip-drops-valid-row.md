# Bug 632: the suggested `sink.skip.rows` id drops a valid row

The tester of the PostgreSQL fixes followed the error's advice for a duplicate under a unique index, and lost both copies. After a statement timeout, the error named a valid row.

An id is a hash of the row, so equal rows share it. A sink without a key now tries a listed row at its position, in a savepoint, and leaves it out only if the server rejects it. `verify` ignores such a row on both sides.
A sink with a key still omits each listed row, since equal upserts do not conflict.

The search for the rejected row took every error for a rejection. A timeout and `temp_file_limit` are now a `StatementLimitError`, which names no row.

The cost is a savepoint for each part. Tests: `test_skipping_a_duplicate_keeps_the_first_row` and `test_statement_timeout_names_no_valid_row`.
