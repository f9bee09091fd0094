# Bug 395: a node whose uploads often hang stalls the job

Found by the tester of the fixes to standby and membership. It is a regression of the trial uploads of bug 336.

**How it showed.** 60% of the part uploads of one follower of three nodes hung. With an interval of 100 ms, two runs saved 6 and 0 checkpoints in 60 s, and the node remained a member.
At commit 652afa5 the node left, and commits resumed after 15.5 s in both runs. Without the fault, 41 checkpoints took 4 s.

**Promise.** Recovery from a single failure within 10 s (CK11).

**Cause.** By the code, `UploadProber::ConfirmFault` takes one successful trial of 8 as proof that the node is healthy, so a round confirms this fault with a probability of at most 0.6^8, or 1.7%.
The next round waits for the hanging trials to time out.

**Test.** `tests/integration/test_intermittent_uploads.py`.
