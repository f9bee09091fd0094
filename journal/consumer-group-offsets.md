# Committing offsets without disturbing Flink's group

Lag tools read committed offsets, so a job must commit. A shadow run usually has the Flink job's `properties.group.id`. If it
commits there, Flink's lag alerts go wrong, and a Flink job that restarts without state at `group-offsets` skips or repeats records.

| Option | Outcome |
|---|---|
| Commit if the group has no members | Rejected. Flink assigns partitions itself and commits without joining, so its group is always empty and the broker accepts anybody's commit. |
| Commit only with an option | Rejected. Lag tools would show nothing by default. |
| Take over once the other offsets have not moved for some time | Rejected. A Flink job that is down looks the same, and that is when its offsets matter most. |
| Take over if the job started at `group-offsets` | Rejected. That is the default mode, so it is what an unchanged copy of a running Flink job uses. |
| Mark commits in their metadata, and never overwrite unmarked offsets | Chosen. It needs no state, so it holds across leaders and restores. It costs a Metadata and an OffsetFetch request per topic and checkpoint. |

Kafka has no conditional commit, so one case stays open: Lockstep commits to an empty group that Flink begins to use later.
Flink's first commit then stops Lockstep's. A cutover that keeps the group's name needs `scan.group-offsets.overwrite`.

The mark does not name the job. With the job id in it, a job that is created anew at `group-offsets` would read its
predecessor's offsets and never commit, and the third job would repeat the second's input.

Both cases lost or repeated records, and [bug 36](bug-036-shared-consumer-group.md) has replaced these two decisions.

## The invariants of ownership

[The handover through the store](handover-through-the-store.md) has since removed ownership.

Four fixes in a row had each broken another sequence of jobs, so the fixes of bugs 368, 369, 324 and 36 began with these rules.

1. A job that names job P starts at P's last commit in every partition that P has read, or is refused.
2. After a commit without a warning, a job that names that job is not refused, and starts there. One with `any` or no predecessor starts there, or is refused because of a candidate.
3. A new job with neither `predecessor` nor `overwrite` changes no existing offset of `GROUP` or `GROUP.lockstep`.

Rule 1 rests on two properties of the stored data:

- No commit of Lockstep forgets an owner without a trace. The id stays among the owners, or as `!ID`, or a full list or `unnamed` shows that an id is missing.
- An entry of `GROUP.lockstep.P` that names another job is P's last commit, even if P owns that topic.

A throwaway program linked the real `consumer_offsets.cpp` and `group_ownership.cpp` with groups in memory, and enumerated all sequences of up to four steps by three jobs.
A step starts a job or resumes one. A new job reads one or both of two topics, names no job, `any` or an earlier one, and sets `create`, `overwrite` or neither.
A resumed job has new records, has none, or now sets `any`.

| The group begins with | Sequences at 652afa5 | Wrong starts | Breaches of rule 3 | Both, after the fixes |
|---|---|---|---|---|
| No offsets | 141,529 | 101,143 | 0 | 0 |
| Flink's | 150,691 | 42,553 | 0 | 0 |
| Those of release 0.2.0 | 15,298 | 10,338 | 392 | 0 |

The enumeration found three faults in the first versions of the fixes:

- A trial with `create` hid its owner's offsets in `GROUP.lockstep`, and the owner then counted as having none.
- A job named the real id of an overwritten job of release 0.2.0.
- The creator of a topic's offsets lost another topic, and its new owner's private offsets were ignored.

The model has one partition per topic, one table per job, atomic commits and no expiry. Tests with real brokers cover added partitions, a second table, delayed commits and expiry.
Rule 1 excludes a job whose table has a topic with Flink's offsets: it commits nothing, and has a warning.

## The backlog

The nodes' estimates came from fetch responses, and a partition that is ahead of the cut is not fetched: the page showed 0 with
18,000 records waiting. Polling in the fetch sessions would not cover a stopped job. The leader now lists the end offsets itself
and subtracts the manifest's, which also makes the figure equal to the lag that Kafka's tools show.
