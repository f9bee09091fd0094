# The fixes of starts, crashes and files, at commit 0b7c3b90

The servers were Kafka and MinIO. Each find repeated in at least two runs, has a control, and was also run on 042f7911. Its pytest file is its script.

## Finds

| Find | What happens | From |
|---|---|---|
| 642 | A successor that unites two queries starts a table at the other's end, and loses or repeats rows. | The fix of 615 |
| 643 | An upgrade changes `file.path` of S3 objects within a job: a filter keeps 4 of 9,000 rows, and a group splits. | The fix of 557 |
| 644 | An added query emits a partial window if the log is empty after a deletion, or its first record is late. | The remainder of 538 |
| 645 | A right successor is refused if two tables of a topic have other event times and ends. | The fix of 540 |
| 646 | A malformed record before a job's start blocks edits over the table that it reads. | The fix of 538 |
| 648 | Two Parquet jobs with a nested field in another letter case fail. | The fix of 556 |

## Verdicts on changed tests

These cover bae2d015, 57c84c81, 7e243d9c, 9f463f78, 88ec0f03, e73be2cf, daccd554 and 5a1b008d.

| Test | Verdict |
|---|---|
| `test_a_new_table_of_the_job_s_group_is_refused_once_that_start_has_expired` (57c84c81) | Weaker. It now sets `scan.history.trust-start`, which turns the new search off, so it no longer runs the remedy that the refusal names. The changed behaviour is intended; a case without the option should demand the omitted window and its gap. |
| `test_windows_equal_the_reference_through_kills` (5a1b008d) | Slightly weaker. The reference now takes the job's own clock raises, but only in ticks in which the test measured a produce call of over 1 s. Without a stall it is as strict. |
| `test_resume_within_a_row_group_refuses_another_file` (e73be2cf) | Stricter: the earlier case remains, and one with an edit is added. |
| `test_compacted_input.py` (5a1b008d) | As strict, with one more case. |
| All others | Only additions. |

## Held

| Area | Tried | Result |
|---|---|---|
| Successors (539) | 20 runs in four chains over three leader epochs, with broker restarts, ends inside and between epochs, empty runs, an end that moves back, aborted transactions, deleted records, and a predecessor of 0.4.0. | Each id once, and no false truncation. |
| Boundaries (540) | No new record, deleted old records, a deleted topic with its skip entry. | Whole windows. |
| Late starts (538) | Five kinds of query over five histories of the same table, on both releases. A start that moves before the first checkpoint, together with another edit. | Right first windows, apart from 644 and 646. |
| Next offsets (614, 621) | Both orders with window, stateless and mixed jobs, a bounded table, an aborted transaction, an added partition, a recreated topic. | The expected offsets. |
| Crashes (569) | The test's aborting plugin with one restarted node, and with `run` on 1 and 3 nodes. | The job fails at the second crash in a cluster, the other job runs, and the repaired job gives its rows. |
| Parquet (445) | A store of 0.4.0 with a new inode time, an edit, and both. | Right sums; the error's remedy works. |
| Files (557, 560) | Three patterns in stored jobs; eight spellings of a TIMESTAMP partition. | The same objects and values as in 0.4.0. |

Only read: 424 apart from the boundary cases, 529, 558, 561, 563, 564, 613, 620, 622 and 623. The checkout has no fix of 616 or 619 among these commits, and 537 was not examined. No run had load together with kills.

## Leads

Seen once:

- The search before a late start decodes at least one watermark delay of the topic on one thread: 5.9 s for a delay of 1 min at 100,000 records a second, and 0.4 s for 1 s. At 2 million a second, a delay of
  10 to 30 s would approach the 45 s limit of a live edit.
- A recurring job at a boundary that 0.4.0 accepted is now refused if a partition is empty (documented), or if an old topic of its pattern was deleted after the predecessor had read all of it. Both name a remedy.
- The changelog's section for 0.5.0 is empty, although these refusals and the new meaning of S3 patterns need upgrade steps.

From the code only:

- A new job's pattern that names the bucket but does not start with `s3:`, such as `(s3://b/a/.*)`, now selects no object.
- A source fails for a divided sink or store below its path even if that is hidden or excluded by the pattern (`ListS3Files`).
- After an upgrade, a Parquet token of find 648 has a hash of both NULLs and values, so a later change of the inode time fails it too.
- A crash while the leader plans a submission belongs to no job, so the rule of 569 does not count it.
