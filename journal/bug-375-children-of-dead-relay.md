# Bug 375: the death of a relay excludes its healthy children

An earlier fault run showed it once, and the fixer of the cluster reproduced it.

**How it showed.** One follower of 24 was killed. The leader excluded four more nodes 2 s later. They rejoined after 6 to 8 s, with further restarts of the job.

**Cause.** The children of a dead relay abandon the view, so their pongs no longer count. Their peers report them after 2 s, while the leader still waits 2.5 s for a replacement of the relay.

**Fix.** The leader ignores a timeout of a node whose relay it has excluded from the current view. The next view reaches that node through another relay.

**Cost.** A child that hangs at the same time is excluded only in the next view, with one more restart.

**Test.** `tests/integration/cluster/test_lost_relay.py`.
