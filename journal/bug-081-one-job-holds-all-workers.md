# Bug 81: one job's expensive expression or hung schema registry stops the other jobs' commits

Found by the testers of the control plane and of the connectors.

## How it showed

Beside a job with a backtracking `REGEXP`, another job saved no checkpoint for 66 to 78 s, also after the first was stopped.
Beside a job whose schema registry hung, it saved none for 31 s.

## The cause

All jobs share one pool of worker threads, and a task cannot be interrupted. One job can have a task on every thread.

## The fix

Every 250 ms the pool exempts the tasks that have run for 400 ms from its limit, and starts threads for the queued tasks. A thread that
exceeds the limit ends with its long task. A job never runs more tasks at once than its parallelism, so the new threads serve only
other jobs, and the operating system divides the cores.

Smaller batches, a stop token in each kernel and an asynchronous registry client would each have covered one source of long tasks.

The cost is more threads than `--parallelism`, each with its caches, while tasks are overdue. The last batch of a stopped job
still takes CPU time until it ends.

## The tests

The two tests named `..._does_not_stop_the_checkpoints_of_another_job` in `tests/integration/cluster/test_cluster_progress.py`. Both fail at commit 897b4eb.
