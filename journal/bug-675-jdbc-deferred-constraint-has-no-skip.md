# Bug 675: a row that violates a deferred constraint cannot be skipped

**Found by** the tester of the connectors. The error had no row, and even the right id had no effect.

**Cause.** The server checks such a constraint at the COMMIT, outside the savepoint in which the writer looks for a rejected row.

**Fix.** Each write ends with `SET CONSTRAINTS ALL IMMEDIATE` inside its savepoint. The check for UNLOGGED tables so also sees what deferred triggers write.

**Cost.** One more statement for each transaction.

**Test.** The case `deferred` of `test_only_the_row_that_violates_a_constraint_is_skipped`.
