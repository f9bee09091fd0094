# What a handover took for granted (bugs 424 to 428)

An independent test of [the handover](handover-through-the-store.md) found no fault in the retirement itself. It ran 129 rounds of two racing successors, sometimes with a resume, killed them
at random times, and moved a job of release 0.3.0 among two S3 and two local stores on 1 to 3 nodes. All 344,003 rows matched a separate model. The faults were in what a successor
concludes from its predecessor's checkpoint. No release has them. The tests are in `successors/test_successors.py`.

| Bug | Wrong assumption | Effect | Fix |
|---|---|---|---|
| 424 | A query's watermark shows whether its windows up to the boundary are complete. | The end of a bounded input passes every boundary. A run that ended 5 s early emitted a count of 5 instead of 10, its successor dropped the rest, and `verify` passed. A query without state has no watermark, so its successor was always refused. | In both cases, read the records after the predecessor's positions. |
| 425 | A topic that the predecessor has not read follows the startup mode. | With `auto.offset.reset` as `latest`, a recurring job skipped a new topic of its pattern. It skipped a recreated topic too, and did not report the deleted one. | A table with the same topic options follows the rules of a running job. |
| 426 | A job's last checkpoint covers every row in its sinks. | `verify` of a retired job called its successor's rows unexpected. | The retirement records whether the state is inherited. `verify` then cannot decide, and `reconcile` is refused; both name the successor. |
| 427 | The sinks' ancestry check protects the original after a trial's first checkpoint. | It does not while a sink is empty. A trial that was resumed with the production SQL, or its successor, wrote that sink, which then refused the production job. | The trial's record keeps the original's locations. Only a trial can follow a trial that has a predecessor. |
| 428 | Whoever starts at Lockstep's group offsets has not named a predecessor. | A successor at a boundary was told to add the option that it had. | The message names the startup mode. |

## Options for bug 424

These were compared by argument.

- Requiring each partition's watermark to have passed the boundary would refuse a run that `scan.bounded.timestamp-millis` ends exactly there, and any topic with a quiet partition.
- Refusing every unread record before the boundary would refuse a topic for one straggler that an uninterrupted job drops too. So the search of a partition ends once its watermark passes the boundary.
- The search takes the lookahead of joins and sessions from the successor's queries. A recurring job has the same ones; a predecessor with a longer join interval is not fully checked.

A partition that lags behind the successor's admission cannot be told from a quiet one. [Bug 540](bug-540-successor-at-a-boundary.md) has since changed that rule and the lookahead.
