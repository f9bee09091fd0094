# Bug 536: a `jdbc` sink bypasses rules, and cannot write under row-level security

The tester of the public reports found 5 of 10 rows in another table than with Flink, and a job that failed with "COPY FROM not supported with row-level
security". Flink sends INSERT. The sink sent COPY, which invokes no rule.

Each part now reads under the table's lock whether COPY equals INSERT there. If not, it copies into the temporary table that upserts use, and inserts from it.
This also makes a view without a trigger writable. The cost, for those tables only, is the temporary table and the privilege TEMPORARY.

Tests: `test_rules_apply_as_to_an_insert` and `test_table_with_row_level_security_is_written`.
