# Rolling upgrades

## Problem

Nodes of two releases refused each other, so each upgrade stopped all jobs, and a StatefulSet waited for ever for its first new pod. The release before an upgrade must already have the mechanism.

## Options

| Question | Options | Choice |
|---|---|---|
| What has a version | Each connection, and the format separately; the cluster | One number in the log. Rows are relayed and state is shared, so any two nodes must agree. |
| When it rises | At once; on a command; after a delay | After 30 minutes. At once leaves no rollback after the last node, and a command is forgotten. |
| How | While the attempts run; between two views | Between views, so no attempt has two versions. |
| Keeping older programs out | A check in each command; the log's own format | The format of the log's entries, which every release already checks. |
| Different physical plans | Trust the next release; compare a hash | A hash, if the members' releases differ. Frames name steps by index. No test has two planners, so only the equal case has run. |
| A node without the cluster's version | Exit; take over as a majority; wait | It waits and reports itself ready. An exit hangs a rolling update, and a takeover strands the older nodes. |

## What failed

- A waiting node recognized older nodes only by a growing log. One that started just after the older leader had left won the election, and locked the others out. It now also defers if the last view had several nodes.
- With a delay of 0, 2 of 60 `upgrade` schedules raised the version while the last older node was rejoining a new leader. A minimum delay of 5 s was not enough ([bug 474](bug-474-absent-older-node.md)).

## Checks

`lockstep_next_release` is this program with another range of versions. Its messages and state are the same, so it tests the negotiation, not a real change of format.
Three nodes of the real 0.3.0 were also replaced one by one under a small live job, once: each new node was ready within 1.2 s, an older node was then refused, and `verify` passed.
Neither Kubernetes nor the main job at its full rate has been through an upgrade.
