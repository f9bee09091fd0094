# Bug 395: a node whose uploads often hang stalls the job

Found by the tester of the fixes to standby and membership. It is a regression of the trial uploads of bug 336.

**How it showed.** 60% of the part uploads of one follower of three nodes hung. With an interval of 100 ms, two runs saved 6 and 0 checkpoints in 60 s, and the node remained a member.
At commit 652afa5 the node left, and commits resumed after 15.5 s in both runs. Without the fault, 41 checkpoints took 4 s.

**Promise.** Recovery from a single failure within 10 s (CK11).

**Cause.** By the code, `UploadProber::ConfirmFault` takes one successful trial of 8 as proof that the node is healthy, so a round confirms this fault with a probability of at most 0.6^8, or 1.7%.
The next round waits for the hanging trials to time out.

**Test.** `tests/integration/node_health/test_intermittent_uploads.py`.

**Fix.** After a round that a success has refuted, and while that upload stalls, each of the 8 trials becomes a series of 8, which fails with its first failed trial. The peer must complete all 64. Chance still
has a probability of at most 4^-8 per round, and a round confirms this fault with (1 - 0.4^8)^8, or 99.5%. A round no longer waits for the hanging trials of the last. Accepting 4 failures of 8 was rejected
by calculation: it also needs 64 trials of the peer, and confirms only 83%.

**Cost.** While an upload hangs by chance, a peer makes up to 64 consecutive trials each second instead of 8. Hanging trials block up to 17 threads. A node that loses 10% of its uploads rarely goes into standby.
