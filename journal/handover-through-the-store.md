# Handing a job over through the store (bugs 401, 377, 324, 398)

## Problem

Release 0.3.0 handed offsets from a job to its successor through four consumer groups, whose metadata listed owners and candidates
([consumer-group-offsets.md](consumer-group-offsets.md)). Kafka has no conditional commit, so a refused commit (401), a delayed one (377) or a trial's (324)
made the successor repeat or skip records, and a job had to wait for its last commit without a timeout (398). Even a correct offset
was no exact start for a window query: it lies inside the open windows, and it is the least of the table's several positions.

## Decision

The predecessor's log is the only authority. **Invariant: a retired job is inactive, and has the manifest that its only successor has read.**
`RetireJob` and every append of a leader assert the first half. Group commits are advisory, and no job starts at one.

These options were compared by argument. Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Order of the two appends | Retire, then enter the successor's log. | Entering first needs a job state that may not run yet, and a leader that completes it. |
| Identity of the successor after a crash between them | A hash of its name and of a random seed in its store | The store's location recurs when a store is deleted and created again, which would be a second successor. The job's id is shared by all copies. |
| A cluster owns the predecessor's store | The successor appends in the leader's term, and the leader merges the entry when its own append fails. | Fencing the leader restarts all other jobs. Asking its API needs its token and a second path for stores without a leader. |
| The state | The savepoint's import, with the live store as its source | References into the other store would tie its lifetime to the successor's. |
| The audit trail | It stays in the predecessor's store, where `audit` reads it. | Copying it: it has up to one object per node and checkpoint for 30 days, and the job is down during the copy. |
| A window query after a finished job | Refused, unless a window boundary divides the jobs | A start at the positions emits the last windows twice, each time in part. |
| Another Lockstep job's offsets in the group | The last commit wins, as in Flink. | Any rule about who may commit is the lock again. |
| The group `GROUP.lockstep` | Kept | Without it, a shadow run that is not declared makes a Flink job skip records. |
| The last commit | A timeout of 15 s; a stop then exits with 3. | Bug 398 rejected a timeout, because a successor depended on the commit. |

## Wrong guesses

- The seed and the name alone seemed to identify a successor. In a chain A, B, C, repeating B's command would then find A retired by itself, and restart B from
  A's state. The id of a retired record therefore includes its manifest key.
- Two `run` stores named `.lockstep` in different directories look like one job that has moved, which disables the check of relative paths. The inherited manifest loses that path.
- Treating the audit trail as a savepoint does made every successor's `audit` undecidable once its predecessor had dropped a late row.
- Matching inherited topics by name would have started a topic of the same name in another Kafka cluster at offset 0. They match by id.

## Limits

- A leader that resumes the job in memory while the retirement is appended ends its term, so its other jobs restart once.
- The successor competes with the leader for the next log entry, and gives up after 200 attempts.
- A delayed commit can still rewind the group. `status` prints the exact offsets for a return to Flink.

## Tests

`tests/integration/successors` kills a successor at each of its writes to MinIO, and races a resume against a handover between two clusters.
`tests/integration/consumer_groups` has the triggers of bugs 401, 377 and 398. The life-cycle fuzzer's step `handover` races two successors and kills them. The simulator appends
entries in a leader's term under all its faults; it has one store, so it runs no whole handover.

60 fuzzer sequences with 56 handovers (34 accepted, 22 refused after a kill or a failure) and 1,500 simulated fault schedules found no violation. With release 0.3.0,
`stop` exits with 0 in the test of bug 401, the job of bug 398 is still running after 60 s, and a new job starts at Lockstep's offsets.
