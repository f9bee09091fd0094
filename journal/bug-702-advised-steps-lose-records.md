# Bug 702: the refusal of a merged union advises steps that lose or repeat the same records

Found by the tester of the fixes of starts and operators. It is the rest of [bug 660](bug-660-moved-union-branch.md).

**How it showed.** A sink had the even ids of a table at offset 10 and the odd ids of one at offset 6. Their merge was refused, with the advice to change one table in each edit or run. Removing one branch, and then
the other's filter, repeated the ids 6 and 8 or lost 7 and 9.

**Cause.** The advice is right only if no record moves between the tables. Each step was compared only with the plan before it; an edit remembered a removed query, but no removed branch or narrowed filter, and a successor nothing.

**Invariant.** No changed branch starts before the position at which another branch of its sink has ended, while a table of the job is behind that position.

**Fix.** Both messages and pages advise only equal positions, and say that steps transfer no records. `JobSpec.ended_branches` keeps each such position through edits and successors, until every table has passed it.

| Option for the lost ids | Verdict |
|---|---|
| Refuse the second step | Not built. The first step has removed the only branch that selects those records, and its table's position. No way forward could bring them back, so the refusal would only prolong the gap. |
| Refuse the first step | Not built. It is the plain removal of a branch, whose later records are meant to have no rows. |

So a user who removes a lagging branch, and later widens the other, has no rows for the records between, as the SQL of each step says.

**Cost.** After a change of the leading table's filter, a change over the lagging one waits until that table has passed the position.

**Tests.** `test_a_second_edit_cannot_repeat_a_branch_that_the_first_has_ended` and `test_a_later_run_cannot_repeat_a_branch_that_has_ended`.
`test_a_second_edit_omits_no_record_of_a_lagging_branch_that_the_first_has_removed` shows the lost ids, and is expected to fail.
