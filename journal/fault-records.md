# Recording both workloads through every kind of fault

`tools/promise_check` knew one table, Kafka sinks and an unchanged job. The billing chain, PostgreSQL, live edits and network cuts had only been
tested apart. The method is in [docs/promises.md](../docs/promises.md), and the earlier runs are in [fault checks](fault-checks.md).

## Design

| Question | Choice | Rejected |
|---|---|---|
| Which rows does an edited job owe? | The reference runs each version as an unedited query, and the checker joins their windows at the switch times. The versions count different rows. | `reference --store` shares the product's idea of an edit. Equivalent versions would hide a wrong switch time. |
| Where does the switch time come from? | The stored definition, compared with what `submit` printed. | The printed time alone: a command that is repeated after a lost response prints none. |
| When did a PostgreSQL row become visible? | A column with the writer's transaction id, compared with the previous poll's snapshot. | A serial number, which concurrent transactions commit out of order. |
| How is a node cut off? | A network namespace for each node, and nftables. | A proxy acknowledges packets, and cannot cut one direction. |

Only appending PostgreSQL sinks are recorded, because an upsert would hide a repeated row.

## Planted raises

The earlier review counted only the raises that a changed rule newly accepted. Both rules accepted far more: any raise of one tick after a pause of 200 ms, which most records of a quiet partition follow.
A raise now needs evidence that its record was unreadable, must exceed the partition's earlier raises, and cannot use the part of an outage after a checkpoint had the record.

Raises of 0.2, 1, 3 and 8 s were planted, one at a time, at up to 100 random records of each partition of seed 66069338.

| Planted | The former rule accepts | The present rule accepts |
|---|---|---|
| 102,032 | 2,074 | 60 of those, and no other |

All 60 records had become readable in the 500 ms before an outage. Real raises have that shape too, so no outside record can reject them.

One case is newly accepted, after a false report in that run: a raise below the record's own tick, whose timestamp was ignored after a restore, and which shared its batch with its predecessor.

## Rehearsals

All ran on 042f7911, with 5 nodes, 3 brokers and MinIO. Every row was right in the four that were compared.

| Seed | Job | Faults; edits | Rows | Reports and their causes |
|---|---|---|---|---|
| 149617655 | Vireo, 130 s | 5; 2 | 30,672 | `edits`: the checker expected a repeated command to print its changes. |
| Not kept | Billing, 199 s | 8; 0 | Not compared | An added window over the deduplication alone was refused. The saved one is inside a chain with joins, so it is not shared. The added query now reads the whole chain. |
| 66069338 | Vireo, 477 s | 33; 7 | 124,776 | `overrides`: the false report above. `input_rate` (9.1 s) and 6 of `recovery_time`, which were not traced one by one; the first followed a broker's kill. |
| 584820932 | Billing, 477 s | 33; 6 | 17,491 | `completeness`: the checker overlooked that a join delays a removed sink's watermark by exactly 60 s. `input_rate` (8.9 s), not traced. |
| 780292852 | Vireo over SASL_SSL, 335 s | See below; 4 | 89,604 | `overrides` (138), `store_size` (6), `recovery_time` (11) |

The billing reference took 11 minutes for 4.8 million bids, three quarters of it in comparing the keys of ordered maps. That sets the rate of the long record.

### Secrets, the monitoring token and a rolling upgrade

The last rehearsal rotated the SCRAM password four times, in both orders and once with a kill of the leader in between. Sessions expired after 4 s. It upgraded three nodes to a build of the next
cluster version, rolled two back, and upgraded all; the version rose only then. The monitoring token was accepted for seven GET paths, and got 403 for the SQL and all five POST paths.

**An outage that only Lockstep has raises clocks.** The 138 reported records were readable at once on the plaintext listener. Some raises lie in a rotation, where a lookup that fails authentication counts as
proof that the record was unreadable. The others, many in the first 30 s, fit responses of over 1 s on the TLS listener, whose connections were authenticated again every 4 s. That was not measured.
A replay without the 138 has the same count of late rows, and other last digits of DOUBLE sums in 161 rows of four of Vireo's sinks.
The first checkpoint took 7 s to publish there. Slow publishing probably caused the other two kinds of report, which were not traced.

### A move for load

The billing chain ran on a backlog of 33 million events, on four pinned nodes of which one shared its core (70c5c437, seed 490934061). The work moved once, after 28 s.
All 420,659 rows equalled those of one node.

## The long records

Both started together on 150c6ecc, with the commands of the manual. They used about 5 cores, at a load average of 46 to 157.

**Billing** (seed 701885312) passed every check but `input_rate`. The producer was over 4 s behind exactly four times, at the two kills and the two pauses of a broker.
One edit had to be repeated after a change of the leader.

**Vireo** (seed 323235229) has no verdict. After 570 s the recorder found that a manifest had been deleted before it could read it, and ended the run before it had written its log.
The job had just removed finished query versions, which replaces the manifest of a checkpoint at once; such entries were 60 ms apart in a rehearsal. The recorder now skips such a manifest.
A missing checkpoint can cause a false report of `after_checkpoint`, but hides no wrong row.
