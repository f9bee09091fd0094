# Bug 515: a late collection deletes the state of a restored job

**Found by** the tester of state, after a design review had predicted it. The tester of the leads showed it for the copies of `jdbc` sources.

**How it showed.** A job was stopped, deleted and restored into the same store. One listing from before the stop arrived a second late, and its node deleted the imported objects. The job could neither resume nor be restored.

**Cause.** One id had two meanings. Sinks know a job by it, so a restore, a successor and a trial kept it. It also prefixed every key in the store, where collectors and readers assume that keys only grow
and that checkpoint numbers do not recur. An import broke both. Bugs 167 and 224 had patched this for the overrides alone, and [bug 517](bug-517-dead-branch-trails.md) is the same for the other trails.

**Invariant.** The checkpoints under one storage id form a single chain, and an id that has left the log never returns (`src/checkpoint/storage_id.h`). `ImportSavepoint` asserts that its id is new,
and `PartCollector` that a checkpoint refers only to its own.

| Option | Decision |
|---|---|
| An import takes keys that sort last, and deletes the dead branch's trails. | Rejected: each kind of object needs its own rule, and a paused node of the dead branch can still write. |
| A new job id for each import. | Rejected: a job that continues a sink must fence its ancestor's producers and read their progress. |
| A separate storage id, new at each import. Stored jobs have none, and use their job id. | Chosen. |

This removed the replacement of foreign overrides, the writing of `-replaced` markers, and the collectors' exceptions for a job that may import again. `delete` now also removes imported parts, table copies and overrides.

An interrupted import is no longer reused by the next one, so it would leak a copy of the state. An admission therefore registers its id, and that of the record it replaces, under `imports/`.
The leader deletes the unused one after the admission, or at the start of the next term.

**Cost.** A repeated restore copies the state again. Each term lists `imports/` once. The reconciliation log was first moved too, which caused [bug 628](bug-628-reconciliation-log-after-restore.md).

**Tests.** `test_a_late_collection_deletes_nothing_of_a_restored_job` and `test_the_objects_of_an_interrupted_import_are_deleted`.
