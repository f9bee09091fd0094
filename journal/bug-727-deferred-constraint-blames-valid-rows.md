# Bug 727: with a deferred constraint, the error advises skipping valid rows

**Found by** the third tester of the fixes of sinks. It was a regression of an attempt at [bug 675](bug-675-jdbc-deferred-constraint-has-no-skip.md), which describes the cause and was undone.

**Test.** `test_error_names_no_row_whose_deferred_reference_follows` in `tests/integration/postgresql/test_jdbc_rejected_rows.py`.
