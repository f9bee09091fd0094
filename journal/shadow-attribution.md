# Attributing differences from Flink

## Problem

Stock Flink differed from Lockstep in 1,950 windows and keys among 29,012 Vireo rows (scale 0.002, round-robin oracle,
parallelism 2). An operator cannot read that many, and a label that also fits a wrong row is worse than none.

## Options

| Option | Verdict |
|---|---|
| Label a difference if its window and key have a late record | Not built. Any wrong value of a busy key would pass. |
| Accept values between the canonical result and the one with all late records | Not built. It accepts amounts that no set of records gives, and AVG need not lie between. |
| Replay the group, and require a schedule that reproduces Flink's rows | Chosen. It uses the reference operators, so joins, cascades and Top-N needed no code for their semantics. |

Each differing group gets two operator trees. One sees the watermarks and must give Lockstep's rows. The other sees only
the on-time rows; its exported state is the start of every trial with a subset of the late rows.

## Finding the subset

Unexplained differences:

| Search | Files, run 1 (of 1,950) | Files, run 2 (of 1,865) | Live Kafka topic |
|---|---|---|---|
| Whole set, prefixes, then subsets by size; budget 200,000 | 4 | 2 | 2 of 508 |
| Local search by similarity first; budget 2,000,000 | 0 | 0 | 0 of 662 |

The two changes were measured only together. All misses were Top-N windows over an aggregate; those inspected had 34 to
62 late records, of which Flink had not kept just a prefix in canonical order. The live run was Flink 2.2.0 with
its Kafka connector 4.0.1, all 40 queries, 8 partitions and 150 s of events; the first figure was taken before its end.

With 0.0001 added to a price in 910 random Flink rows of run 1, all 910 were unexplained.

## Wrong guesses

- A late record that Flink keeps does not always join the session that it touches. If that session has fired in Flink
  too, the record forms an overlapping one. Two of three recordings of the test job had such a row.
- The row-loss defect did not appear in three round-robin runs of the test job. With a watermark after every row, 27 of
  its 30 rows with an offset were wrong or missing.
- Flink's first window is often earlier than Lockstep's on the same input, because it keeps a late record at the start.
  The default lower bound then skips windows that could be compared: 114 of 406 sessions in one run. `--from` includes them.
