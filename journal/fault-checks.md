# Checking the promises from outside

The simulator runs the real protocol, but with its own clock, store and sinks, and it counted any commit as a recovery.
The question was what a Kafka consumer sees on real machines. The method and the final figures are in
[docs/promises.md](../docs/promises.md). Each round below is four runs at once, on separate machines with different seeds.

## Design of the checker

| Question | Choice | Rejected |
|---|---|---|
| When was a checkpoint saved? | Poll the next log key every 10 ms, and keep the last time at which it was absent. | The API's status is Lockstep's own word and up to 2 s old. |
| Which checkpoint does a row belong to? | Compare each sink's running row count with the manifests' counts. | Kafka's consumer does not reveal a row's transaction. |
| When was a bid sent? | The broker's append time. | The producer's time, used in round 1, hides the pauses that the broker sees. |
| Are the overrides right? | Check them against the pauses in the input. | `lockstep verify` replays them, so a partition wrongly taken for idle would pass. |

The reference took 45 CPU-minutes for 20 million events, not the 18 extrapolated from 360,000. It limits the number of runs.

## Failure 1: recoveries that committed nothing

In rounds 1 and 2 a checkpoint was saved 1.7 to 5.8 s after each fault, and the first version of the check passed. But those
checkpoints had no new rows. The single early checkpoint came 1 s after the restart, when the nodes had barely restored their
state and begun to fetch, and the next one came 10 s later. In round 3, with an idle timeout so that rows were always due, a
paused leader stopped new rows for 14.5 to 15 s in all four runs.

The check now requires new rows whenever an idle timeout is set. A restored attempt takes checkpoints 1 s apart for its first
10 s. The same fault then stopped rows for 9.1 to 10.6 s (round 4; see failure 5). The cost is about 7 more checkpoints per restart. Doubling the pause
(1, 2, 4 s) was not built: by the timings above, its third checkpoint would come after the limit.

## Failure 2: one wrong clock failed the job

In round 3 one node's clock was set 1 hour ahead. MinIO answered `403 RequestTimeTooSkewed`, which the S3 client took for
denied access, and the job failed in two of four runs. In the others, the node was excluded before its next write.
The error is now transient, so the node counts as having lost the store and is excluded.

## Failure 3: a leader that could send but not receive blocked its successors

In round 6 all packets to the leader were dropped for 11 s. In three of four runs the log did not grow until the network healed,
and rows resumed after 17.3 to 18.5 s. One run of round 5 had met the same fault. The leader's next lease renewal had sent its headers with `Expect: 100-continue`. Without
acknowledgements its body never followed, and MinIO evidently kept that key locked. It is the one key that a successor must create.
The simulated store has no such lock.

Suppressing the header with `Expect:` breaks the request's signature in curl 7.88. Objects of up to 64 KiB are now sent as POST
fields of a PUT, which go out with the headers. In round 7 the same fault was followed by a checkpoint after 5.9 to 6.1 s in all four runs.
A larger object can still hold its key. Parts have keys unique to the attempt, but the files of an S3 sink do not; that is untested.

## Failure 4: idle partitions waited for each other

After 4 restarts of round 6, the watermark stood still for 4 to 9 s although the input had arrived. The first guess was
a recent change to how often caught-up partitions are read. The cause is older. After each epoch an idle partition is read again to
refresh its status, and did not count as idle meanwhile. A node with a backlog reports at once, so its idle partition always
looked active, and idle partitions on other nodes advanced only to its watermark. That lasted until a sparse partition got a
record, and forever in a test with empty partitions. Reports now use the last completed read. Raising a watermark still needs a
current confirmation.

The stall broke the 10 s limit once (11.6 s). Elsewhere a few rows that had been due before the fault satisfied the check, which
asks only for some new row; it was found by reading the checkpoints' watermarks. In round 8, with the fix, 1 of 12 recoveries
still had three checkpoints without progress. Its cause is unknown.

## Failure 5: little margin for a paused leader

In round 4, rows resumed 10.2 and 10.6 s after a pause of the leader, against a limit of 10 s. Those times start up to 1 s before the
pause took effect, but the margin is thin anyway: 4 s for detection and election, 2 s for a first checkpoint that has no rows, 1.5 s for
the second, and about 2 s to publish it. The likely cost in the last step is each node's takeover of 40 transactional ids, which
happens only at an attempt's first output. Sinks are now taken over while the state is restored; see runs A to E.

## Failures of the checker itself

- Round 1 set an idle timeout on a bounded source, where it has no effect. The manual did not say so, and now does. With an idle
  timeout the checker now runs an unbounded job.
- One run of round 1 differed from the reference in the last bits of one row's DOUBLE sum. The job had rejected 25 suspected
  outliers in a partition that seems to have stalled between producer and broker. The checker did not replay outlier overrides,
  and also misread their positions as offsets. With them replayed, that sink was equal, as the other 39 had been.
- In another run of round 1 the watermark stood still for 35 s. The producer then allowed one request in flight, which probably
  starved partitions; the record had only the producer's times and cannot show it. It has not recurred with the present producer.

## Results of rounds 1 to 8

19 runs of 14 to 20 million events on 5 nodes and one broker, before failover was reworked. Every check but `recovery_time` passed, on
16 million rows. 63 faults took 3.0 s at least, 6.0 s in the median, 9.2 s at the 90th percentile and 11.6 s at most; 3 missed the limit.

## Runs A to E: three brokers, and longer runs

One cluster with 6 nodes (5 in D and E). Heartbeats between each node and the recorder, 50 ms apart, gave the time at which a fault took
effect; a fault that they cannot see was timed just before it was caused. Times are until every window that was due at the fault is visible.

| Run | Revision | Events | Faults | Outcome |
|---|---|---|---|---|
| A | a503f4e | 60 million | 15, 20 s apart | Not counted: the brokers had just started, and the producer fell up to 23 s behind. New rows came after 2.5 to 5.5 s. The reference ran out of disk. |
| B | 2347944 | 60 million | 13, 20 s apart | Rows equal. Failures 6 and 7, and one false alarm of `overrides`. The other 11 took 4.8 to 9.2 s. |
| C | 42dbc77 | 60 million | 8, about 30 s apart | Every check passed: 5.4 to 9.4 s. One leader was killed during the hourly flush. |
| D | 42dbc77 | 20 million | 2 of brokers | Rows equal, none repeated or retracted. See below. |
| E | about 0d1f980 | 20 million | 2 | Failure 7 is fixed: 7.4 and 5.0 s. The rows were not compared, for lack of time. |

Faults 20 s apart flatter the recovery: a node's return restarts the job, so checkpoints are still 1 s apart at the next fault, and little
input is replayed. Run C waited for a full interval. Its median was 6.9 s, against 5.9 s in run B.

### Gaps that a review of the checker found

| Gap | Change |
|---|---|
| Any new row counted as a recovery, which hid failure 4 and would have hidden failure 6. | Every window that was due at the fault must be visible. |
| Nothing compared a checkpoint with the earlier ones, or its record counts with its offsets. Rows beyond the last marker could be lost. | The check `durability`. |
| A slow producer lowered the load unnoticed. | The check `input_rate`. Its first version looked only at the producer's end time, which run A would have passed. |
| The reference limited a run to 100 s and 3 faults. | Above 20 million events it computes a sample of the sinks. For 60 million, a session query still takes 15 minutes, and another about 2. |

### Failure 6: an idle partition and a busy one deadlocked on a tie

After a restart in run B, the watermark stood still for 8 s, and the due rows came 16.0 s after the fault. The overrides showed that
the idle partitions had advanced once, and that the stall ended when the one with the least index got a record. They had advanced to
exactly the watermark of the slowest busy partition. The cut then lay before that partition's rows, whose node had a full buffer and so
did not read on, so the watermark that idle partitions follow never rose. This is probably the unexplained remainder of failure 4.

### Failure 7: a node that lost only Kafka kept its work

A follower that reached its peers and the store but no broker stopped all output for 19.7 s, until the network healed. Nothing detected
it. A node that alone cannot reach a broker now gives up its work.

### Restarting brokers

In run D one broker was stopped and, 42 s later, another was killed; each returned after 15 s. Output paused twice, for 22 and 28 s between
commits, each time just after a broker's return. Lockstep logged no failed request then. The producer stalled too, for 8 to 11 s at a time,
and ended 55 s late, so the brokers (3 cores each) were probably overloaded. The run does not show how soon Lockstep itself resumes.

`overrides` flagged 116 overrides in that run and 1 in run B, and `after_watermark` then flagged the 17,001 rows that they had released. Each flagged
offset began the last batch before a stall of the producer, so the batch had an append time but was not yet replicated, and the leader truthfully reported
nothing unread. The check was wrong for replicated topics. Accepting a pause in the recorder's receive times was rejected in review, because it also
excuses a failed fetch. The recorder now samples the leaders' high watermarks. Runs B and D lack those samples and could not be checked again.

### Resident memory grows with restarts

File descriptors, threads and the store's log, manifests and parts stayed flat. Resident memory did not: the largest node went from about 300 MB to
1.2 GB in run B (24 restarts) and 1.0 GB in run C, against 355 MB in run D (none), with a limit of 4 GB and about 15 MB of state per node.
The first guess was a leak. One node's anonymous memory, after the job had stopped, says that it is the allocator:

| jemalloc settings | Job | Restarts | Memory |
|---|---|---|---|
| Free pages returned at once | Generator, directory store | 49 | 236 MB (whole RSS) |
| Also without thread caches | The same | 13 / 52 | 9 / 11.5 MB |
| The same | Kafka, S3, TLS | 8 / 44 | 18 / 26 MB |

The caches of about 100 threads, and pages kept for reuse, are released only near `--memory-limit`. The last row's 0.25 MB per restart is unexplained.

## Runs F and G: the last in watermark order

Both ran on a23dfa3, with the sampled high watermarks; `overrides` raised no alarm. Two faults took 12.2 and 10.1 s, and the other 10 took 2.1 to 6.6 s.
With 23 faults of earlier runs, the median was 5.9 s.
The 8 reference sinks were chosen for speed, so they include no session query.

Run F repeated the mistake of run A: 18 s of traffic did not warm up the brokers, and the producer was behind for the first 50 s. Bids that were due
at its first two faults reached Kafka 13 and about 9 s late, so those faults exceeded the limit. Run G, on the same brokers and a new seed,
had those two kinds of fault and two that F lacked. Its four faults were all of followers. A clock set back was tried only in run A.

With the caches of blocking threads flushed, the largest node had 456 MB after 150 s, against about 810 MB at that time in runs B and C.

## Append order

### What the checker had lost

| Change for append order | Effect | Now |
|---|---|---|
| `ignore_timestamps` and `active` were always accepted. | It accepted the 43 overrides of failure 8, and any delay in ending idleness. | Each needs a cause in the input. |
| `raise_clock` needed only a pause of 200 ms. | A clock could be raised by any amount. | At most one tick past the time at which the record became readable. |
| `after_checkpoint` reads the table's watermark, not the least of the partitions'. | It trusts Lockstep's minimum. | Kept: `after_watermark` checks that independently. |
| `after_watermark` excuses a partition for 1 s after its idleness. | The manual allows a confirmation an age of 500 ms. | Kept: the former rule had no bound in time. |

The earlier change to sampled high watermarks (2fe5e08) is stricter than what it replaced.

### Preliminary runs

Eight runs of 12 to 20 million events, on about 57f3c93. The five that were checked to the end (three with all 40 sinks from the reference, two with 3) had
equal rows. In the first four the producer fell 13 to 21 s or more behind at the start, on warm brokers too. The likely cause is that the disks' read-ahead of 8 MiB fills
the page cache at the first write to each of 512 sparse index files. The stall ended with indexes of 128 KiB and the machines' memory touched beforehand; the two were not tried apart.

### Failure 8: one slow clock reordered punctual records

A follower's clock was set back by 60 s. It ignored the timestamps of all its 43 partitions, in a job that should have had no override, because it compared them with its own
clock alone. b2d7efd uses the nodes' median, and the same fault then caused none.

### Failure 9: a node without Kafka blocked its own hand-over

A node in standby left after a checkpoint, or after 10 s. Checkpoints had come to need Kafka: the leader confirms the partition list, and any node
fetches a topic's limits at its first output. Commits stopped for about 17 s with the leader cut off, and for 17.8 s in one of two trials with a follower. Since b9700eb such a node
leaves at once, and the faults took 8.1 and 7.4 s.

### Runs 1 to 6

These are all the runs on 88af757. No row was wrong. Run 3 failed `recovery_time` (11.3 s with the leader's clock an hour ahead) and `input_rate`.
Run 6 killed a broker, and failed those two checks and `overrides`; see [broker failures](broker-failures.md). Their seeds were 837067236, 361047979, 611205790, 563402839,
616218596 and 491527998. The median recovery rose from 5.9 to 7.0 s. That matches run C (6.9 s), whose faults were spaced alike, but steps also wait 1 s for quiet partitions; the
two causes were not separated. During the 41 s without commits in run 6, the nodes logged `CONCURRENT_TRANSACTIONS` from `InitProducerId`. Whether their retries prolonged the stall is unknown.

### Runs 7 and 8

These are all the runs on b2fa343, with the seeds 69191144 and 60354797. For lack of time the reference computed only 4 sinks, none with a session; the other 36
were compared with a run on one node without faults. Run 8 had no rows for its first 59 s: partition 127 had no record until 32 s, and partition 255 none from 26 to 58 s.

## Review of three changes to the tests

| Change | Finding |
|---|---|
| 648b631, a cause for every override | Stricter in every branch. It does not check the step of an `idle` override, only its offset. |
| 2fe5e08, sampled high watermarks | Stricter than the receive times that it replaced, but weaker than the first rule, and it excused a real loss. See [broker-failures.md](broker-failures.md). |
| e25e109, the S3 proxy relays a reply to a partly sent request | As strict. Every injected fault is decided before or after that call, and a missing reply still closes the connection. |

### Review of 1c57bc8, no idleness during a replication stall

It is stricter: the pause now ends at the lesser of the former end and the append time, so it accepts nothing that was rejected before. Its test fails when the
former condition is restored. Two gaps remain. The step of an `idle` override is unchecked, so a real pause that is followed by a replication stall excuses idleness
during the stall. And `active` and `after_watermark` still use the sampled high watermarks, so a partition that is already idle may stay so while its next record awaits replication.

## Runs 9 to 13

These are all the runs on these revisions, on one cluster. Each had a new seed, 200,000 events per second and faults 26 to 30 s apart. Every check passed in each.
The times are until all due rows, except in run 11, which was bounded and is timed until commits resumed.

| Run | Revision | Seed | Nodes | Events | Rows | Faults, with seconds |
|---|---|---|---|---|---|---|
| 9 | 62438e1 | 858282667 | 6 | 30.0 million | 1,269,483 | Follower destroyed 7.2, leader paused 6.5, follower's power loss 3.8, follower cut off 6.7, leader's clock +1 h 3.6 |
| 10 | 62438e1 | 447587489 | 5 | 30.0 million | 1,264,175 | Leader without the store 6.7, leader cannot send 6.1, follower cannot receive 5.3, leader killed 3.8, follower without brokers 5.5 |
| 11 | c953f7d | 323954689 | 6 | 20.0 million | 1,337,711 | Leader's power loss 4.1, leader paused 3.4, link between two nodes cut 3.8 |
| 12 | c953f7d | 445046156 | 6 | 30.0 million | 1,358,774 | Leader destroyed 5.9, leader paused 7.2, leader's power loss 3.3, follower cut off 6.1, leader's clock +1 h 4.0 |
| 13 | f5682c1 | 386889929 | 6 | 30.0 million | 1,262,358 | Leader destroyed 5.1, leader paused 7.1, follower's power loss 3.3, follower cut off 6.2, leader's clock +1 h 4.0 |

- Run 9 was meant to destroy the leader, but another node had won the first election.
- The reference computed all sinks of run 11, and the seeded sample of 8 in runs 9, 10 and 12. For run 13, 8 sinks with short windows were named before the check, to bound its time.
- The seeded sample can include hourly sinks, which rarely fire in an unbounded run of 150 s. Four of the 8 in run 9 were hourly.

### The unexplained `store_size` failure

An earlier run had 18 violations, among them parts of an old attempt that outlived four checkpoints. Its listings were not kept, and its report was not found. It was attributed to seed 278579555,
but that seed's report has no such violation: it is the run that failed `recovery_time` with 10.6 s. In runs 9 to 13 no listed part had outlived more than 2 checkpoints. The code allows three causes,
none of them confirmed:

| Cause | State |
|---|---|
| A departed node writes a part after its shard was found empty. The shard was then listed only at every 256th collection. | Fixed by 384b9b0, for nodes with up to 4 shards. |
| `PartCollector::Collect` skips a commit that arrives during a collection, so its garbage waits for the next commit. | Open |
| The restored checkpoint's output is retained until every sink has published it, while the fourth checkpoint of a recovery can follow the first by 1.5 s (run 9). One slow takeover of a sink then retains every node's parts past the limit. | Open |

Each delays a deletion, and none loses data.

## Node and broker faults after the new Kafka writers

Vireo ran at 3,000 events per second on 5 nodes, 3 brokers and MinIO, all on one shared machine of 32 cores. Leaders and followers were killed, paused and removed, nodes joined, and
brokers were killed or stopped and then restarted. About 60% of the kills, pauses, stops and joins were timed to follow a manifest within 300 ms. The reference computed all 40 sinks.
Broker faults have `"is_outage": false`, so their limit is 11 s. A restart counts as a fault.

| Seed | Commit | Job | `broker.session.timeout.ms` | Load average | Faults | Rows | `input_rate` | `recovery_time` | `overrides` |
|---|---|---|---|---|---|---|---|---|---|
| 880602584 | b5df26dc | Bounded, 720 s | 3,000 | 64 to 100 | 28 | 124,999 | 5.4 s | 1 report | 64 of 459 |
| 986909522 | b5df26dc | Idle timeout of 1 s, 600 s | 9,000 | 46 to 98 | 23 | 99,359 | 10.0 s | 12 reports | 39 of 1,524 |
| 468097383 | ebcbed40 | Bounded, 330 s | 3,000 | 24 to 49 | 11 | 62,111 | Passed | Passed | 6 of 163 |
| 38125568 | ebcbed40 | Bounded, 330 s | 9,000 | 34 to 48 | 12 | 62,241 | 11.3 s | 2 reports | 4 of 244 |

No run passed all three of those checks. Every other check passed in every run, and each output partition was in window order.

- **`input_rate`** measures the producer. Its greatest lag followed a broker's kill. Kafka moved the leaders after 2.9 to 3.3 s in the first run, and after 8.1 to 8.4 s in the second.
- **`recovery_time`** in bounded jobs failed only after a broker's kill; node faults took at most 5.1 s. In the first run, the next regular checkpoint came after 9.9 s and took 1.3 s to publish.
  With an idle timeout, 4 reports followed a kill of a broker. In the other 8, a sparse partition was at or behind the watermark, and it cannot become idle while producers may retry. Three of those 8 were node faults, with up to 21.7 s.
- **`overrides`** reported only raised clocks. In the first two runs, 98 to 256 of the 256 partitions had no append from 1.1 s to 0.3 s before each reported step, so the input had really stalled. The inspected reports, one for each step, show two gaps in the record:
  1. Lockstep takes 1 s without an answer for an outage, but the recorder notes only requests that fail, and their timeout is 2 s. The last run also counted answers that took 1 s, and had no such report.
  2. A pause ends, in the record, at the last sample that found the record unreadable. That is up to 100 ms early. The 4 reports of the last run exceed the limit by 16 ms.

Both corrections make the check accept more, so they need an independent review, and the checker has neither.

## Tracing the reported overrides

Four more bounded runs had the same setup, with a broker session timeout of 3 s. In the last three, the recorder also logged the request time, the response time and the
result of every sample. That log changes no verdict. All received rows equalled the reference's, in window order.

| Seed | Commit | Stream | Reports | Step at most 200 ms after the first response that showed the record | At most 1.2 s | Later |
|---|---|---|---|---|---|---|
| 99232358 | 776b9b40 | 720 s | 5 | | | |
| 48037219 | aba3e480 | 420 s | 122 | 121 | 1 | 0 |
| 215541670 | 71862b52 | 420 s | 570 | 436 | 126 | 8 |
| 900243311 | 7f2cc6c7 | 420 s | 22 | 21 | 0 | 1 |

- The first group is an error of the record, which ends a pause at the request time of the last sample that found the record unreadable.
- In the second, the check is stricter than the engine. `RaiseClockToReadableTime` ends an outage when the *node* reads the record, and the check allows one tick for that.
  A fetch interval, a metadata lookup and the load can exceed it. These reports were not traced one by one.
- In the third, 8 records were appended 511 ms before their broker was killed. The check assumes that a node fetches a record within 500 ms.
  The other preceded 1.4 s without a response, while its broker stopped.

The first run has no such log, so its 5 reports are attributed by their times:

| Partition and offset | Event | Evidence |
|---|---|---|
| 216 at 4448; 80 at 4795 | The first append after a broker's kill | The record was still unreadable 274 and 303 ms before the step, and the limit is 200 ms. Later samples, requested 141 and 41 ms before it, found it readable. |
| 161 at 6561; 201 at 14397; one more at that step | Kafka's automatic election of preferred leaders | The first guess was the node that was killed 7 s earlier. But the records were appended about 100 ms before fetches failed with `FENCED_LEADER_EPOCH`, and the two named partitions then had nothing new to read for 1.7 s. That is below the sampler's timeout. |

A replay without those 5 overrides has the same 1,359 late records. Of 128,648 rows, one differs, in the last digit of a DOUBLE average.

`input_rate` failed because `ProduceVireoBids` sends at most about 200 ms of the stream in each synchronous round trip. Once a round trip takes longer, its lag grows without a bound.

### The sampler queues behind itself

`Recorder.java` requests the high watermarks every 100 ms, without waiting for the previous response. With a slow broker the requests queue in the client, and then time out although the broker
responds. `precedes_outage` takes each such sample for an outage. Two corrections were reviewed, and both were rejected for that reason.

| Correction | Gain | Why it was rejected |
|---|---|---|
| A sample that takes 1 s counts as an outage (`short-outages.patch`, now deleted). | It explains 73 of the 122 reports. Their partitions really had no response for 1 s. | During 3,452 of the 4,631 such samples, the partition was never 1 s without a response. It accepts 66 planted raises of punctual records, which the check rejects. |
| `precedes_outage` considers every pause that begins within 500 ms of the record, and not only the first with a failed sample. | It matches the documented method, and passes the record below. | That record's outage is an artifact of the sampler. It accepts 4,775 more planted raises there. |

`test_promises_hold_when_the_leader_is_killed` failed in 1 of 3 runs, at a load of over 200, in `overrides` and not in `store_size` as was suspected. A record's clock was raised by 1,024 ms.
The samples failed for 28 s of that run, while appends continued. `ReadDelayTimer` fits that raise if a fetch took 1 s, but the record cannot confirm it. This failure is not fixed.

### The 22 reports of seed 900243311

Each was compared with the raw samples. None is a false override.

| Raised clocks | Evidence |
|---|---|
| 3 | The record lay above the high watermark until at most 240 ms before the step. |
| 18 | No response showed the record from its append until at most 96 ms before the step, 1.2 to 1.5 s later. That sampler shared one client among the brokers, so this evidence is weaker. |
| 1 | The record was readable for 76 ms, less than a fetch interval, before its leader stopped. |

## Outages that both sides can prove

The node and the recorder each estimated the end of an outage, the first from above and the second from below. Both now use the last time at which they found the record unreadable.

| Change | Reason |
|---|---|
| The recorder asks each broker for all partitions on a socket of its own, every 40 ms, with one request in flight. | No metadata, other broker or earlier request delays a sample. |
| An outage ends at the start of the last read that timed out. | A pause of the recorder cannot extend it. |
| A raise needs one outage that kept the record unreadable for over 800 ms, and lies at most a tick after it. | The former rule allowed 4.2 s after any failed sample. Consecutive slow responses do not add up. |
| A node raises a clock to `ReadResult::readable_age` before its read. | Its own backoff and scheduling were part of the override. |

Considering every pause near the record, which was rejected above, is no longer needed: outages do not depend on pauses.

These are all the runs of 420 s since. Each had the setup above, and equal rows. The load averages are of 32 cores.

| Seed | Load | Faults | `overrides` | `recovery_time` | `input_rate` | What followed |
|---|---|---|---|---|---|---|
| 337688730 | 129 to 172 | 14 | 8 of 829 | 4, up to 20.9 s | 5.8 s | Changes 1 and 2 |
| 465734706 | 94 to 209 | 14 | 10 of 699 | 16.1 s after a join | 7.4 s | Change 3 |
| 115419459 | 25 to 178 | 14 | 20 of 764 | 3, with 29.8 s between two commits | 11.7 s | Change 4 |
| 811504769 | 25 to 123, mostly about 30 | 15 | 0 of 276 | Passed: at most 10.0 s | Passed | Every check passed. Change 5 |

1. The 8 records were appended 506 to 813 ms before an outage of 1.3 to 3.3 s, while their broker replicated and responded slowly. A node's 500 ms to fetch a record now count from when the recorder
   could first have it. **This accepts more than before**, and followed a failed run.
2. The recorder made one request for each completeness marker, 40 per checkpoint, and received no row meanwhile. It now makes one for each poll.
3. At an election of preferred leaders, nodes got `FENCED_LEADER_EPOCH` and `UNKNOWN_LEADER_EPOCH`, and raised clocks by 1.0 to 1.4 s. The recorder, which sends no epoch, saw no outage.
   The check was right: a node no longer takes such a response for evidence. No test reproduces this.
4. Twenty records awaited replication for 1 s, and then two responses took 0.2 and 0.6 s. The node added up its two requests of one fetch, which the check does not. It now counts only a single request. No test reproduces this either.
5. Change 4 at first ignored a stall in the request for log end offsets, which is probably why `test_a_record_for_a_paused_broker_makes_no_other_record_late` failed. Either request now counts. No fault run has followed.

The last run also had the lowest load, so it does not show that change 4 made the difference.

Of 226,916 raises planted in the third record, the check accepts 20. They belong to 5 records that were appended 0.8 to 1.1 s before an outage of over 4 s, and first reported less than 500 ms before it, so change 1 admits them.

The 13.2 s after a broker's kill in seed 900243311 were the checkpoint timer's; see [aligned checkpoints](aligned-checkpoints.md). In the first three runs, checkpoints were saved within 10.3 s of every fault,
and the rest was publishing to overloaded brokers.

## Review of the changed checks

Two checks had become weaker.

**`overrides`.** For a record above the last sampled high watermark, the 800 ms counted from its append, even if that preceded the outage. After a pause of the recorder that sample is stale,
so one response of 200 ms justified a raise for a record that had been readable all along. They now count from the later of the append and the outage's start.
Seeds 811504769 and 662320455 still have no report; 115419459 has 22 instead of 20, and the two were not traced.

Of 23,608 raises planted in the record of seed 662320455, the present rule and an emulation of the former one reject 21,470 and accept 1,831. Only the former accepts 48, and only the present one 259.
Those all lie at a broker's kill or stop or at an election of preferred leaders, mostly in outages below the former sample timeout of 2 s, which that rule could not observe.
That run lacked changes 3 to 5. It failed `recovery_time` (11.5 s after a broker's kill) and `input_rate` (5.5 s).

**The simulator's hot key.** `slow-node` had required that a hot key cause no restart. Since load balancing may move partitions, it only compared the owners of key groups before and after a minute,
which a restart loop or a short standby would pass. It now checks owners and membership at every tick, and allows no recovery and one restart. `fixed-shares` keeps the former assertion, without load balancing.
