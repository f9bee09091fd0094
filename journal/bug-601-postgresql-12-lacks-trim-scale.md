# Bug 601: PostgreSQL 12 lacks `trim_scale`

The testers of the connectors and of the public reports found that an integer over a `numeric` column failed a source, and `verify` of a sink, on PostgreSQL 12. The read expression called a
function of version 13. It now removes a fraction of zeros with `regexp_replace`.

Test: `test_integer_over_a_numeric_column_needs_no_function_of_postgresql_13`, which renames the function in PostgreSQL 15.
