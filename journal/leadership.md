# Leadership and recovery through the store

## Problem

Any node must be able to lead, with no service besides the store, at up to 1,000 nodes. A stale leader must never commit
or release output, and commits must resume within 10 s of any single failure.

## Options

| Question | Options | Choice |
|---|---|---|
| Agreement | Raft among the nodes; conditional creates in the store | The store. Raft needs local disks and a majority, and checkpoints need the store anyway. |
| Log entries | Deltas; the whole state in each | The whole state, about 150 bytes per job, with manifests as separate objects. Readers need one list and one read, and old entries can go. |
| A paused leader that creates a deleted number | Check that the predecessor still exists; list the successors | List. A delayed request can recreate the predecessor with the same bytes. |
| When to replace a leader | When it is unreachable; when it stops appending | When it stops appending. Otherwise two sides of a partition depose each other for as long as it lasts. |
| Lost control messages | Acknowledge and resend; end the view on any failed link | End the view. Frames need that rule anyway, so one mechanism covers both. |
| Heartbeats behind large frames | A second connection; chunks with priority | 256 KiB chunks on one connection, so that a heartbeat tests the path that the data takes. |
| Deleting old parts | The leader; each node its own | Each node. The leader's requests would grow with the node count. |

Only the chosen options were built; the others were rejected by the arguments above.

## What the simulator changed

Seconds from one lasting failure to the next commit, with a 10 s interval (`simulate --kind recovery`):

| Version | Schedules | Median | p90 | Maximum |
|---|---|---|---|---|
| First | 284 that passed, and 3 over 10 s | 4.5 | 6.5 | 12.8 |
| Followers probe the store every 2 s | 938 | 4.5 | 6.0 | 9.7 |
| The lease is watched while the parent is silent, and a leader waits 3 s for the store instead of 4 | 472 | 4.4 | 5.0 | 8.6 |

- We assumed that a follower which had lost the store would find out by itself. It did, but only at the next checkpoint.
- A paused leader cost two timeouts in a row: 3 s of pings, then 3 s of watching the log, because the leader had usually
  appended once more after its last pong. The last two changes were not measured separately.
- The slowest schedule that we traced had a leader that lost the store; it resigns only after its append has stalled.
- All sinks' claims were repeated when one failed. With many sinks and a broker that fails one request in five, jobs
  timed out before they started. Successful claims are now remembered.

## Growth

`simulate --kind scale`, the worst node, 10 s after the nodes have joined:

| Nodes | Open links | Store requests per checkpoint |
|---|---|---|
| 100 | 27 | 17 |
| 400 | 57 | 15 |

Two things still grow with the node count. A joining node connects to the leader directly, so a cold start opens one
connection per node there for about 10 s. And the leader receives, and the manifest holds, one entry per node.
Later changes to recovery are in [recovery-time.md](recovery-time.md) and [local-replay.md](local-replay.md).
