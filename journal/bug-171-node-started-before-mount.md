# Bug 171: a node that starts before its store is mounted never joins and never exits

Found by the tester of the control plane's fixes.

## How it showed

A machine starts its node before the volume of the directory store is mounted. The node leads an empty cluster in the
mount point. Once the volume is mounted, it logs "is its volume mounted?" every few seconds and never joins. It does not
exit, and `/livez` answers 200, so neither systemd nor Kubernetes restarts it. It shows in every run. The node joins if
the volume is mounted first, and with release 256570b also if it is mounted later.

## The promise

Nodes with the same store find each other (CL1), and a failure of a node needs no operator (CK11).

## The cause

`MountedStore` (`src/checkpoint/mounted_store.cpp`) keeps the id that it has created in the empty mount point, and
treats another id like a missing one: as a transient error, which the node retries without end. It must not continue its
own log in the real store, but a new process would join.

## The fix

A node that finds another id than its own exits with status 3, so its service manager starts a new one. A missing id is still waited for.

## The test

`test_node_joins_or_exits_once_its_volume_is_mounted` in `tests/integration/cluster/test_control_plane_faults.py`.
