# Bug 458: empty transactions kept a slow sink's job from firing

## Problem

Simulator seed 77003956 timed out at `776b9b40`: checkpoints continued, but a session job never ended. The seed passed after a change of placement, which had only changed its schedule.

Printing each manifest at the old commit showed all input read, results due, output blocked, and 1,999 pending checkpoints. The first guess, a stuck cut in append order, was wrong. The cycle was:

1. While results are due, the leader holds back the rows above the sink's watermark.
2. The held bytes counted towards the writers of every later checkpoint, although the watermark had not moved. Each checkpoint so queued an empty transaction.
3. With 20% of the broker's requests failing, a transaction took longer than the interval, and the queue grew.
4. A long queue blocks firing, but not checkpoints. So the watermark never moved.

A real job needs 64 queued checkpoints during a large firing, and transactions that take longer than its interval. No release has the mechanism.

## Fix

| Option | Verdict |
|---|---|
| Do not count empty units as a backlog | The queue and the manifest would still grow during a long firing. |
| Merge queued checkpoints into one transaction | It hides the empty ones, but is a change of the writer's protocol. |
| Give no writer to a checkpoint that stages nothing and releases nothing | Chosen. A blocked job then adds no work to any sink, so its queues drain. |

`ListPendingUnits` asserts that, and the planted bug `empty_transactions` reaches the assertion at seed 5. The schedule `slow-sink` tests the progress itself:
6 of its first 60 seeds did not end within 3 s without the fix, against under 0.1 s each on average with it.

## A second report, without a cause

`test_deposed_leader_does_not_report_its_old_state` once got "connection refused" from its paused leader. A paused process keeps its listening socket, so the process must have ended.
Its log was not kept, and the test passed 120 of 120 runs at a load of up to 130. The node has no path that exits while it is stopped, so a signal from outside the test is the likeliest cause. That is not proved.
