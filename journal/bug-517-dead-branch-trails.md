# Bug 517: a restored job or successor inherits the trails of a deleted one

**Found by** the testers of state, edits and the operator's tools, independently.

**How it showed.** After `delete` and a restore or a handover into that store, `audit` omitted real late records and listed the deleted job's, `verify --from` started at its positions, and `reconcile --publish` omitted a row.

**Cause and fix.** Those of [bug 515](bug-515-storage-ids.md): the keys had the job's id and a checkpoint number, and both recurred.

With a new storage id, a rollback would lose the entries from before its savepoint, which it used to have. Copying them was rejected, because 30 days of positions are 43,200 objects. The record instead lists
the ancestors' storage ids, each up to a checkpoint. An id alone proves no ancestry, since a store can be copied and release 0.4.0 shared ids. So a position entry now names its branch, and a trail is inherited only if its last entry is of an ancestor.

**Cost.** A rollback to a savepoint that release 0.4.0 has taken does not inherit the earlier audit entries. `audit` says that they precede the savepoint. An inherited trail does not expire, like that of any deleted job.

**Tests.** `test_a_rollback_has_the_audit_trail_of_its_own_ancestors`, `test_a_successor_inherits_no_audit_record_of_a_deleted_trial`, and the `branches` profile of the life-cycle fuzzer.
