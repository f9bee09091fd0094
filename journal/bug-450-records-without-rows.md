# Bug 450: a resume delayed the records after a malformed one

## Problem

A chain over files in append order, with malformed lines, lost 9 rows of a window after one clean stop. `verify` passed, because the resumed job had recorded a `raise_clock`
override. Only a comparison with the reference without overrides showed it. Release 0.3.0 has the same fault.

A cut is the order key of the next *row*, and a partition's saved position follows its previous row. A record without rows between the two is read again after a restore. Its key is below
the cut, so it counted as a delayed record, and the rest of its step moved to the next tick.

| Input, with stops at random times | Runs with wrong rows | Stops |
|---|---|---|
| 0.3.0, with malformed lines | 5 of 123 | 64 |
| Before the fix, with them | 6 of 70 | 91 |
| Before the fix, without them | 0 of 80 | 88 |
| After the fix, with them | 0 of 40 | 93 |

## Options

The invariant is that a restore gives each record the step that it had before.

| Option | Verdict |
|---|---|
| Advance the saved position to the cut | Existing checkpoints would still give wrong rows once. |
| Never raise the clock at a record without rows | Recorded overrides name such records, and the steps of a tick are counted from that offset. |
| Exempt such a record only in the cut's own step and partition | Chosen. Only a restored cut names a partition, so a live raise is unchanged. |

## Check

Without the fix, 7 of 200 schedules of `tests/simulation/records_without_rows` fail. The same records in the chain fuzzer's tables showed nothing in 205 simulated jobs,
so that change was dropped.

## Wrong guess

The first three failures all resumed with three threads, so I read the temporal join's rescaling. The saved store failed with one thread too.
