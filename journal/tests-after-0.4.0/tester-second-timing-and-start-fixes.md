# Second tester of the timing, start and file sink fixes, commit 720fd1b1

## Finds

Each repeated in at least two runs, has a passing control at this commit, and was also run on 0.4.0.

| Bug | What happens | Origin | In 0.4.0 |
|---|---|---|---|
| 659 | A successor's union starts a table at the other's end if one is renamed or has a hint: 2 of 18 rows are lost. | Regression of 615, remainder of 642 | Only the hinted form |
| 660 | A branch of a stateless union moves to another table unchecked: 2 of 14 rows are lost, and 26 of 22,899 in one of 6 live jobs. | Remainder of 537 | Yes |
| 661 | At a boundary, a topic whose new table has another event time expression is not checked: a window keeps 15 of 20 records. | The fix of 645 reopens a part of 540 (by reading) | Yes |
| 662 | An added nested sink writes 4 windows behind the outer marker. | Remainder of 619 | Yes |
| 663 | After a table leaves a shared path, its partial day gets `_SUCCESS`. | Remainder of 616 | Yes |
| 664 | One fast clock of two admits a future timestamp, which expires state: 12 rows for 6 ids. | Remainder of 654 | Yes |
| 665 | `verify` rejects a right sink that has another in a plain directory below it. | Beside 619 | Yes |

## The changed test

`test_a_new_table_of_the_job_s_group_is_refused_once_that_start_has_expired` is as strict as at 042f7911, and passes. The refusal's assertions are unchanged, and both cases compare exact totals.
The former expectation, windows 20 and 30, now needs `scan.history.trust-start`. Without it, the test demands windows 40 and 50 and the gap's exact time. That is the intended change of 538 and 644:
the remedy that the refusal names now omits two whole windows that 0.4.0 emitted, and announces that.

## What held

| Fix | Tried | Result |
|---|---|---|
| 634 | Ten pairs of a live and a killed job with about 2,450 records each: append delays of 0 to 3 s, ticks of 20 ms to 2 s, transactions around the limit, plain records between them, two nodes | No row differs, and the counts of overrides are equal. |
| 654 | Two nodes, one 30 minutes slow, with producers 5 s ahead | All windows, without a stall |
| 658 | The first tester's scenario with the binary of 0.4.0 | Passes |
| 537 | Whole queries over a directory in five spellings (relative, absolute, URL, link, one file), and 12 live moves under load | Refused at unequal positions; each row once after a move at equal ones |
| 642 | Hinted tables with unchanged sinks | Right; 0.4.0 loses rows |
| 644 | A wholly expired partition under six kinds of edit | A gap or a documented refusal |
| 645 | A split table with another watermark delay | Refused, as it should be |
| 616, 619 | Hourly, daily and nested rolling sinks through 15 kills on 1 and 2 nodes, with 984 comparisons of markers and success files with the visible rows; bounded jobs with three levels | No early marker or success file, no repeated row, and final markers |
| 516 to 518, 622 | `test_branches.py` and `test_s3_partition_values.py`; I read the code of 518 | They pass. I added no case. |

For 514 I read only the journal, and for 646 the journal and the code.

## Leads

1. A successor that merges `recent` (even ids) UNION ALL `settled` (odd ids) into one query over `recent` omits the odd ids between their ends, without a refusal. Seen once in each release.
2. Since 644, one wholly expired partition refuses a window query over a new topic, and a table's first stateful query. 0.4.0 accepted both. The first remedy in the message, moving the startup back, cannot help at `earliest-offset`.
3. `IsAhead` ignores a partition that only one table has discovered if their topic options differ, as with `topic` and `topic-pattern`. My attempt did not reach that state: both tables found the new partition.
4. A partition that two tables write gets its success file under the first one's policy if the second has not written it yet. Read, not run.
