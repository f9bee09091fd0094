# Bug 675: a row that violates a deferred constraint cannot be skipped (open)

**Found by** the tester of the connectors. The error had no row, and even the right id had no effect.

**Cause.** The server checks such a constraint at the COMMIT, outside the savepoint in which the writer looks for a rejected row.

**Failed attempt.** Each write ended with `SET CONSTRAINTS ALL IMMEDIATE` inside its savepoint. That rejected prefixes of a valid transaction, so the error advised skipping valid rows (bug 727), and it was undone.
A deferred constraint can span rows, so the search over prefixes cannot find its row.

**Test.** The case `deferred` of `test_only_the_row_that_violates_a_constraint_is_skipped` is expected to fail.
