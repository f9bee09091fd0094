# Bug 294: jobs with long tasks put healthy nodes into standby in turn

Found by the tester of the leads. Commit 6cdd2df has it, and 256570b does not. It is a regression of the fix of bug 81.

**How it showed.** Three nodes have one core each. Five jobs with an expensive expression each read one file, all on one node. The
leader measures 16 to 20% of the others' speed there, and moves the work. The next node follows 20 s later, which leaves one
member. With one job, no node goes into standby.

**Promise.** A hot key or an overloaded cluster puts no node into standby (CL13).

**Cause.** `ThreadEnvironment::MeasureSpeed` counts multiplications per elapsed time. It used to wait for a free worker. Now
`ReplaceOverdueThreads` starts it beside the overdue tasks, with which it shares the cores.

**Fix.** A measuring thread scales its result to its share of the CPU time that the whole process got meanwhile, up to one core. A quota, other processes and a slower
processor still lower the result; the node's own tasks do not. Waiting for a free worker again was rejected, since a task can run for minutes.

**Cost.** A node that competes with other processes gets more CPU time if it has more runnable threads, and so measures as less slow.

**Test.** `test_jobs_with_long_tasks_put_no_node_into_standby` in `tests/integration/memory/test_operating_limits.py`.
With five jobs it passed at commit 6cdd2df on a busy machine, which slows the other nodes too, so it now has 16. That commit then measures 5 to 19%, and the fix 87 to 116%.

The test failed in two of four copies that ran on the same cores at once. A standby is correct if other processes take most of a node's core, so the test now samples the node's CPU time.
It fails on a standby unless three samples of the preceding 10 s are under 40% of a core, in which case it is skipped. Commit 6cdd2df still failed in three of three runs, with no such sample.
