# Bug 13: replays resolved the startup mode again

**Found by** the tester of the operator's tools, and by the tester of the known issues.

**Symptom.** With the default `group-offsets`, `reconcile --publish` published no session or a short one and printed `reconciled`, and
`reference --store` wrote no rows. After retention had deleted records, `reconcile` published short sessions.

**Cause.** These commands and `diff --store` listed the partitions as a new job does. That gave the offsets which the job itself had
committed, or whatever retention had left, and could pair the stored overrides with other partitions.

**Fix.** `audit/replay_input.h` takes partitions and start offsets from the manifest. `reference --store` fails if they have expired.
`diff --store` refuses SQL that is not the job's.

A rollback after a long run cannot read from the job's start, so `reconcile` and `diff` still take a later start from `timestamp`,
`specific-offsets` or `earliest-offset`. `reconcile` then bounds the event times that it omitted in each partition, and fails unless
they end more than one gap before the boundary and before each session that spans it. The bound is the lesser of two:

| Bound | Holds |
|---|---|
| The partition's watermark plus the delay, at the first recorded position after the start | Always, but positions are recorded once a minute. |
| The first row that is read, plus the delay | Unless that row is late. [Removed for that reason.](bug-185-late-first-record.md) |

**Rejected on paper.** Recorded positions alone refuse every job that read a backlog within a minute. The first row alone refuses a quiet
partition, whose first row after the timestamp can follow the boundary; so the replay starts up to 1,024 offsets earlier if those exist.

**Cost.** One or two more fetches for each partition with a later start. At a rollback, a cutover before the input is reported as not checked.

**Test.** `tests/integration/verification/test_stored_replays.py`.
