# Bug 23: a stop that does not drain exits with 0

**Found by** the testers of the known issues and of job edits.

**How it showed.** With a sink down or a slow window, a stop ended after 30 s with "Stopped" and status 0. Output was unpublished,
or a window was published in part. A stop during a restart's backoff ended at once in the same way, without a warning.

**Cause.** Three paths end a job as `STOPPED`, and only one sets `is_drained`. The commands looked at the state alone.

**Fix.**
- `GetJobError` derives the error from the record, so it also holds for jobs that an earlier release stopped. `run`, `stop` and
  `submit --wait` exit with status 3 on it, and the job document has `is_drained`. `stop` of a failed job also exits with 3.
- A stop ends a job at once only if there is nothing to drain: its last attempt drained, or it never had one. Otherwise the
  restarts continue within the stop's 30 s, so a short outage ends in a clean stop.

**Failed attempt.** At first the limit stayed at 30 s. But some edits need a clean stop, and a large window or the replay of spilled
state can take longer each time. Restarting the timeout at each saved checkpoint would remove its bound, since checkpoints continue
while a sink is blocked. Counting only *published* checkpoints failed too: one checkpoint can wait for 32 slow epochs. So the stop goes on, for
at most 10 minutes, while the sinks keep up and either a checkpoint is published or the workers are busy.

**Cost.** A stop during a lasting outage takes 30 s also between attempts. A second signal still ends `run` at once.

**Test.** `tests/integration/cluster/test_undrained_stop.py`.
