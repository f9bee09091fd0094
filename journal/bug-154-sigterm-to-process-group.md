# Bug 154: SIGTERM to all processes of `run --nodes N` reports a stop and leaves output unpublished

Found by the tester of the core.

## How it showed

`lockstep run --nodes 3` gets SIGTERM together with its children, as from `kill -- -PGID` or systemd's default
`KillMode`. It prints "Stopped at checkpoint 1: ... 64 output rows" and exits with 0, but the sinks have no row, and the
report's state is `stopping`. This showed in 4 of 6 runs with a signal to the process group. With a signal to the parent
alone, the state is `stopped` and all rows are visible.

The effect is that of a stop that times out, but this needs no outage and no long firing.

## The promise

SIGTERM stops `run` after a checkpoint with exit status 0 (CK5), and a stop waits for the due windows, a checkpoint and its
output (CL5).

## The cause

A child ignores SIGINT, but handles SIGTERM as a request to leave the cluster (`NodeProcess::WaitForSignal` in
`src/cli/node_process.cpp`), which races with the parent's SIGUSR1. The leader takes one checkpoint for the rescale and
resigns, and every node exits before the job is drained. `ReportOutcome` (`src/cli/run_command.cpp`) prints "Stopped" for
any state but `FINISHED` and `FAILED`, also for a job that is still active.

## The fix

A child of `run` stays after SIGTERM if its parent asks it to stop the job ([bug 169](bug-169-sigterm-to-one-child-stops-run.md)). `run` also exits with status 3 if its nodes have
ended and the job is still active. A process group of their own would have protected the children from `kill`, but not from systemd.

## The test

`tests/integration/cluster/test_process_group_signal.py`.
