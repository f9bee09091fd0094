# Bug 525: two updating queries replace each other's rows through two declarations

Found by the tester of the leads.

**How it showed.** All 1,000 keys had -1 in one run and 999 in others, depending on the checkpoint interval.

**Cause.** `RefuseSharedUpdatingKeys` compared declarations instead of destinations.

**Fix.** It takes the relation between sinks as a parameter, and matches constants by column name. The compiler passes equal options. The claim of the sinks
passes the destinations' ids, which covers other spellings, before any row is written. No order between two queries would give a right result.

**Cost.** A stored job of this form no longer resumes until one of the two queries is removed.

**Test.** `test_two_declarations_of_a_table_need_different_keys` in `tests/integration/updates/test_stale_rows.py`.
