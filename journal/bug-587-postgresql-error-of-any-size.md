# Bug 587: a PostgreSQL error of any size enters the cluster's log

The stress tester wrote a string of 30 MB to a `uuid` column. The server quoted it, and each later entry of the cluster's log had 30 MB. `PostgresConnection` now keeps the first and the last
1,000 bytes of a message, which have the cause and the context.

Test: `test_error_that_quotes_a_large_value_is_shortened`.
