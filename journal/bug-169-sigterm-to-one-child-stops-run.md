# Bug 169: SIGTERM to one child of run --nodes N stops the whole job with status 0

Found by the tester of the control plane's fixes.

## How it showed

One child of `lockstep run --nodes 3` gets SIGTERM, as from an operator who removes a node. The whole run prints
"Stopped at checkpoint 3" and exits with 0, so a service with `Restart=on-failure` is not restarted. It shows in every
run. The job continues after SIGKILL to the child, and after SIGTERM with release 256570b.

## The promise

`run --nodes N` continues while one node is left (CL2).

## The cause

Since the fix of bug 154, `NodeProcess::WaitForSignal` (`src/cli/node_process.cpp`) calls `StopJobs` for SIGTERM in
every child of a run, whether or not the parent has received a signal too.

## The fix

A child waits 2 s for its parent's request to stop the job, and leaves if none comes. If a parent is slower than that, the nodes leave
and `run` exits with status 3.

## The test

`test_run_continues_after_sigterm_to_one_child` in `tests/integration/cluster/test_control_plane_faults.py`.
