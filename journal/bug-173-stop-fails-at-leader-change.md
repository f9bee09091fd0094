# Bug 173: stop fails and leaves the job running if the leader is replaced meanwhile

Found by the tester of the control plane's fixes.

## How it showed

The leader is paused, `lockstep stop` is started, and the leader continues after another node has taken over. The
command exits with status 3 and "the leader changed; the request may have taken effect", and the job keeps running.
Status 3 of `stop` otherwise means a job that has failed or has stopped without draining. It showed in 5 of 5 runs.
Release 256570b stopped the job and exited with 0 in 5 of 5, as the current code does without the pause.

## The promise

`stop NAME` waits for the job's stop (CL5), and a program that works with an earlier release keeps working (ED1).

## The cause

Since the fix of bug 100, `Leader::StopJob` answers only after an append to the log, so a deposed leader answers with
status 504. That answer is right, but `AddStopCommand` (`src/cli/client_commands.cpp`) does not repeat the request after
it, although a stop is idempotent. `WaitForEnd` repeats it only after a successful answer.

## The fix

The client repeats a stop, as it does a GET, for 10 s from the first failure.

## The test

`test_stop_continues_with_the_successor_of_a_paused_leader` in `tests/integration/cluster/test_control_plane_faults.py`.
