# Bug 569, second part: a job that crashes a node goes on to crash all others

Found by the tester of crashes and limits, with [a Parquet file](bug-569-parquet-footer-crash.md).

**How it showed.** The job restarted on the remaining nodes after each crash, until the cluster and its other jobs were gone. Each replacement crashed too.

**Cause.** The leader cannot tell a crash from a kill, nor which job caused it.

**Options.** Counting recoveries without a checkpoint would fail healthy jobs under repeated kills, and every job beside the guilty one. Restarting the jobs one at a
time would delay every recovery. A file on the node's disk is lost with its container. Replacing the crashed process by a reporter with `execve` would lose its
core dump, and close its sockets before the report exists.

**Fix.** The crashing node says which job it was.

- A thread-local admission id names the job for which a thread works. A `TaskScope` and an engine's `TaskScheduler` keep the id under which they were created.
- The handler of SIGSEGV, SIGILL, SIGFPE and SIGABRT, on its own stack, wakes a thread that writes `crashes/ADMISSION-TIME-NODE`. It waits for at most 2 s, and then
  lets the signal end the process. An exception that escapes a job's callback on the event thread is reported likewise.
- Each view change lists that prefix beside its append, and fails a job with two reports of the last hour. A new submission has another id.

A signal from another process writes no report. SIGBUS writes none either, since it points to the node's disk.

**Not covered.** A job that gets its nodes killed for lack of memory, and a crash on a thread that works for no single job: those of the network, of Kafka's fetches,
of PostgreSQL's sessions, and of state downloads. A job that corrupts memory can get another job blamed. A job that crashes every node at once fails when they return.

**Cost.** One listing for each view change. The other threads of a crashed node run until the report is written, for at most 2 s.

**Test.** `tests/integration/cluster/test_crashing_job.py` runs the unchanged program with a plugin that faults, overflows its stack or aborts, and also kills nodes.
