# Bug 411: the audit omits records that miss only some results

**How it showed.** 120 delayed wins missed an interval join, and `audit` listed none. Nor did it list a record that missed some HOP or CUMULATE windows.

**Cause.** "Late" meant Flink's `numLateRecordsDropped`: an operator had discarded the whole row. Flink's joins never do.

**Invariant.** An operator reports each row that lateness may have kept from a result, at most once, by a rule that the row's time, its watermark and
never-expired state decide. The report is therefore equal in both engines under any schedule. `docs/audit.md` has the rules.

## Options

| Question | Options | Choice |
|---|---|---|
| Which rows of a join? | Those that matched nothing; those that really lost a partner; all behind the watermark | The last. The first omits a row that found one of two partners, and needs the resolver's decision. The second needs the evicted rows. |
| A left row of a temporal join | All behind the watermark; only if a later version is at or before the watermark | The latter. The newest such version never expires, so lazy cleanup cannot change the answer, and a late win with an unchanged rate is not listed. |
| A new kind of entry? | A kind of its own; `late` with `partial_sinks` | The latter, so that existing scripts see these records, and each has one entry. |
| Count them in `late_rows`? | Yes; in a new `partly_late_rows` | The first version did. Vireo's count rose from 2,679 to 5,719 and failed a fault test, and the field no longer meant Flink's metric. So the latter. |
| A time equal to the watermark | Always; never; only with a watermark delay | For joins, the last. Such a row can lose a partner, but without a delay every repeated timestamp of sorted input would be listed. For sessions never, since it can only touch the last millisecond of a fired session. |
| Sessions | Only a row that opens a session or moves its start; all behind the watermark | The latter. The former omits the second late row of a split session. |

## Cost

Window aggregates classify only rows that were already on the path for late rows. A session's fast path tests
`time >= max(start, min_open_end) && time <= end` instead of `time >= start && max(time, min_open_end) <= end`, which has the same operations.
Joins and OVER add one comparison of values that they have already loaded. State and its format are unchanged.

Vireo from files (3.6 million events, a new seed, 2 threads, a loaded 32-core machine), alternately: release 0.3.0 took 2.32, 2.68 and 2.35 CPU-seconds,
and this change with others since the release 2.43, 2.33 and 1.98, with equal rows. Any difference is below the noise.

## Tests

`test_partly_late_records.py` runs nine queries on sorted input and with one delayed record; the outputs differ, and exactly that record is listed.
The native fuzzer had compared only counts. It now compares each record's position, drops, sinks and partial sinks with `reference --late-records`.
Its first 1,269 jobs had 79,079 entries with `partial_sinks` and no difference.

Two traps were avoided by reading. A slice operator behind a combiner would report a row again, without its offset. And a timer's row in a serial
join has its fire time where the partition id would be.
