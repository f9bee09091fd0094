# Bug 134: a node saves checkpoints into the empty mount point of a directory store

Found by the tester of the core.

## How it showed

The volume of a directory store is unmounted on one node of a running cluster, so that node sees an empty directory at
`--store`. Nothing is logged, and `status` shows a running job with new checkpoints. At the next restart of the job, for
any reason, it fails with "store object 'parts/...' is missing, but the checkpoint refers to it". The store has no
earlier checkpoint by then.

| Node | What happens |
|---|---|
| A follower | It writes its parts, audit records and overrides below the mount point. The leader saves manifests that name them. |
| The leader | It continues the log and the manifests below the mount point, and output is published. The followers delete the parts of the last manifest in the real store, and the sinks refuse that manifest as too old. |

The objects are on the node's own disk, hidden once the volume is mounted again, and lost with that machine. The
follower's case showed with `umount -l` of a bind mount. Both cases show in every run with a symbolic link that is
redirected to an empty directory. Without the fault the job resumes and gives the reference's rows.

## The promise

A checkpoint counts as saved only once it is durable, and restoring from it loses no input (B2, B3, CK1, CK14). A node
that loses the store is excluded or gives up leading within about 3.5 s (CL10). `docs/stores.md` requires that every node
sees the same directory, but a lost mount is how a node loses such a store, and file sinks detect it (FI12).

## The cause

A directory store has no identity. `DirectoryStore::Create` (`src/store/directory_store.cpp`) creates every missing
directory, and `ListDirectory` returns an empty list for a missing one. So `StoreProbe::HandleTick` takes an empty
listing of `log/` for success, and `AppendEntry` (`src/checkpoint/cluster_log.cpp`) takes it as proof that no later
entry exists, although the leader's own previous entry is missing too.

## The fix

A node gives its directory the file `store-id` at its start, unless it has one. `CreateMountedStore` reads it again after
every call, and before every change. If it is missing, different or unreadable, the store counts as unavailable, so the node is
excluded or gives up leading. The id is random, so a node that started on an empty mount point cannot continue its own log in
the real store once that is mounted. Device and inode numbers would need no file, but they can change when a volume is mounted
again. Each call to a directory store costs one or two more reads of a small file.

## The test

`test_job_resumes_after_a_node_has_seen_an_empty_mount_point` in `tests/integration/node_health/test_lost_store_mount.py`.
