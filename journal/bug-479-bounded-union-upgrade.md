# Bug 479: a UNION ALL over a bounded topic did not resume after the upgrade

Builds of 0.1.0, 0.2.0 and 0.3.0 started jobs of the chain generator, and this release resumed them. 4 of 25 jobs over bounded topics were refused:
"checkpoint 4 has no position in table 't1' ...; resume with the table's earlier options". No option had changed.

The fix of bug 429 gave the stateless readers of a bounded topic their own positions. `MigrateStatelessPositions` copied the old ones only for queries
without any state. A UNION ALL of a stateful and a stateless branch needs both kinds.

| Option | Outcome |
|---|---|
| Copy the positions for every bounded table. | Not built: a table without stateless readers would have positions that never advance. |
| Ask the current plan which tables the unchanged query reads without order. | Chosen. The saved identity does not show branches. |

A branch had the positions of its query's scope, which the copy does not select. So a branch over a table with several scopes is refused.
`release-0.3.0-union-bounded-topic` is the recorded store.
