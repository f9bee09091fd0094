# Bug 660: a branch of a stateless query takes over records from another table of its topic

Found by the second tester of the fixes of timing and starts. It is the rest of [bug 537](bug-537-query-moves-to-another-table.md).

**How it showed.** An edit made the second branch of a union read the first one's table, which was 4 records ahead. 2 of 14 ids were lost, without a gap. So they were when two INSERT statements
exchanged their tables or were merged, and when a successor merged such a union.

**Cause.** The check counted the readers of each table, and ran only for new queries. An exchange keeps those counts, and passed as two edits of expressions. A successor matched tables by their names alone.

**Invariant.** Of two branches of one sink over different tables of one topic, one can take over records of the other only at equal positions.

**Fix.** `job_change/output_branches.h` replaces the counting. It splits the queries of both plans into branches, each with a fingerprint of its filters that omits the table's name, and with its positions. Branches
that select the same records at the same positions cancel, unless they exchange output columns. Every remaining earlier branch is compared with every remaining new one. Edits and successors call the same two functions.

| Option | Verdict |
|---|---|
| Also compare a table that has lost all its readers | The first fix. It missed every form that keeps a reader, and refused the mere removal of a branch, which is now accepted. |
| Decide whether two filters overlap | Not built: that is undecidable for SQL expressions. |
| Refuse every edit of such a sink at different positions | Not built. It would refuse an added column, and the repair of a failing filter. |

**Cost.** While the positions differ, one edit or successor cannot change the filters over both tables, even if no record moves. A job of release 0.2.0 has no stored plan: its changed queries count as
changed filters until it has been resumed once, and its successor is matched by names only.

**Beside it.** A file's key was its name below the table's directory, so two directories with a `part-0` counted as one input. The key now includes the size.

**Tests.** `test_moved_union_branch.py` checks 52 seeded rewrites against a model of the positions, and that harmless ones are accepted. `test_a_branch_moves_to_another_table_only_after_equal_ends` in
`test_successor_union.py` covers successors and the way forward.
