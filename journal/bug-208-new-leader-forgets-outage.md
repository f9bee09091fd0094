# Bug 208: a change of the leading node during a broker's outage forgets the outage, and retried records are dropped

Found by the tester of the fixes for outages and replays.

## How it showed

Three nodes run a job with an idle timeout of 2 s. The broker is unreachable for 16 s, and 2 s before it returns the
leading node is killed. One partition gets its next record at once. The other gets its own 8 s later, as from a producer
that has backed off, and well within twice the outage. That partition has become idle by then, and the acknowledged
record is dropped as late. If a follower is killed instead, nothing is dropped.

## The promise

An outage makes no record late (EQ14), and the wait after an outage survives a restart (docs/kafka.md, Idle partitions).
The manual excepts an outage that outlasts the start of a new process, but here the new leader has run throughout, and
its own readers have seen the whole outage.

## The cause

[The fix of bug 195](bug-195-restart-forgets-outage.md) is incomplete. A checkpoint that raises a watermark waits for a
listing, so a busy job saves none during an outage of its whole cluster. The only record of the outage is then
`ListingOutages`, in the memory of the leader's `JobCoordinator`. A new leader starts with an empty one, so its
readers count only the last 2 s, and wait 4 s for producers.
The report of bug 195 notes this limit, but the manual does not. Commit 256570b fails the test too.

## The fix

Bugs 33, 195 and 208 have one cause: a time that the current readers had not observed was assumed to be free of
outages, unless something recorded one. Now it is an outage unless something shows otherwise.

- On every node, a table with an idle timeout has an `OutageMonitor`. It polls the leaders of the table's partitions every
  400 ms, also between attempts and on a node that reads none of them. It replaces `ListingOutages`.
- The leader sends each table's recent outage with an attempt, and the nodes' monitors continue from it. A new leader
  therefore knows what the old one knew. A reader starts with its node's value, which also covers a long restore.
- A checkpoint stores when each table was last available. A leader without a monitor counts the time since then.

Rejected:

- The time since the checkpoint for every restart. After a node's failure, quiet partitions would wait for up to twice the
  checkpoint interval plus the detection, which breaks the 10 s of a recovery.
- Recording a failed listing in the cluster's log. Listings are 5 s apart and succeed while one of several brokers hangs.
- Reusing the readers' observations. They end with the view, so each election would count as an outage.

**Cost.** For each table with an idle timeout, each node has one more thread, and sends a metadata lookup and one small request to each
leading broker every 400 ms; the leading node can have two monitors. The value is per table, so after a restart the quiet partitions of
healthy brokers wait too. The poll does not notice stalled replication before the in-sync set shrinks. The stored time is a wall time, so a new
process on a machine whose clock is behind underestimates the outage by that difference.

## The test

`test_killing_the_leader_during_an_outage_makes_no_record_late` in `tests/integration/watermarks/test_outage_across_leaders.py`.
It fails with commit 897b4eb.
