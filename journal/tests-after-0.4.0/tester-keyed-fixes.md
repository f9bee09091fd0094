# Tester of the fixes of keyed sinks and `verify`

## Finds

| Number | Find | In 0.4.0 |
|---|---|---|
| 649 | `verify` omits the stateless branch of a UNION ALL. It rejects a right sink, and passes one that lost those rows. | No, from the fix of 527 |
| 636 | A moved sink lacks each key whose current row is skipped. 639 is the same. | The move is refused |
| 637 | An edit that also replaces the query can reorder the key or change the partitioner, which leaves stale rows. | Yes |
| 650 | `sink.skip.rows` drops the earlier valid changes that were merged into the skipped row. | Yes |
| 657 | A move repeats the whole table in another sink that shares the operator. | The move is refused |
| 656 | Two declarations with disjoint JSON keys are refused, also at an upgrade. | No, from the fix of 525 |
| 655 | `verify` prints control characters of differing rows. | Yes |

## Verdicts on the changed tests

| Test | As strict | Race |
|---|---|---|
| 589, outliers | Yes. | None: 30,000 printed rows exceed the pipe's buffer. |
| 589, the three CSV tests | The assertions are unchanged. The added window query makes the job read in order, and the checkpoint comes from a clean stop, so the unordered read and the failed job are no longer covered here. | None: a run that gets too far is repeated. |
| 610 | Stricter: a missing manifest is an error. | None. The recorder's new test passed; the leader-kill test was not run. |
| `test_kafka_sink.py` | Yes, except for clock raises within a produce call that took over 1 s. No other override is replayed. | None seen, in one run. |
| `test_compacted_input.py` | Yes, and it has a further case. | **It still races.** `test_gaps_that_the_job_saw_too_are_no_loss[compaction]` failed in one of two runs. |
| `promise_check` | Stricter for `raise_clock`, `idle` and `ignore_timestamps`, and for a falling marker. Looser in two places, below. | Not applicable. Its own tests pass. |

**The race.** If the producer sends the five records with the key `repeated` in several batches, compaction removes the first batch. After the policy is set back to `delete`, the job rightly fails
with "the broker omits the offsets up to 3". With one batch for each record, both the old and the new test failed so. Send them as one batch (`linger.ms`), or set `scan.skip.offset-gaps`.

**Looser checks**, from reading. `pass_table` was always a finding, and is now accepted without a cause if it delays no punctual record. `get_final_watermark` lowers the required watermark for any
sink that disappears from a checkpoint, without checking that the recorder's edit removed it.

## What held

- 519 and 520: 16 window queries into upsert topics with a second INSERT, at both clock changes in New York, on one to three nodes, with a memory limit and with reference operators. An independent check
  found no key out of window order, and `verify` passed.
- 522: a reordered key is refused with a renamed table, another spelling of the servers, and after a failed move. A move back to an earlier topic fails before it writes.
- 523: a GROUP BY with skipped changes over 15 kinds of input, under load with kills, stops and rescaling. `verify` passed 10 times.
- 526: 17 updating queries moved with equal tables. GROUP BY and Top-N of 25,000 keys equalled an independent model after seven kills with rescaling, with a TTL, and after three live moves on a cluster.
  Bounded input that ends during the rewrite lost no key. The marker did not advance during the rewrite.
- 527: apart from 649, `verify` gave no false alarm for 15 other queries while running, killed or stopped, with and without watermarks and a TTL.
- Five keyed queries of 0.4.0 resumed on two nodes and were verified.
- 541: `print` to a socket, a terminal and `/dev/null` on two nodes. 568: the errors of `run` and `reference`.

Only read: 521, 524, 566, 590, 624. Of 480, 542 and 593 only the journal was read, apart from 650. No `jdbc` sink was tested.

## Leads

- If a move acknowledges its gap in the same edit, the new topic's first marker has the earlier watermark and `end_offsets` of 0. With quiet input it is never replaced, so a consumer that reads up to
  the marker gets 0 of 200,000 keys. Nothing tells a consumer that the rewrite has ended.
- `verify` is always `cannot decide` for a UNION ALL of a window or event-time deduplication and a stateless Kafka branch (see 649).
- From reading: a job of 0.4.0 with `fixed` on several nodes keeps stale last messages in partitions above 0 after the upgrade.
- From reading: `HaveDifferentConstants` matches by column name, but a CSV key is positional, so the keys (k, 1) and (2, k) of two declarations can collide.
- A changed type of a key column and a failed job's swapped columns are admitted in the journal of 522, but were not tested.
