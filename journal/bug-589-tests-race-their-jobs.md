# Bug 589: tests that fail on a fast machine

**Found by** the full test run on an idle machine, and traced by the tester of the untraced reports.

| Test | Race | Replacement |
|---|---|---|
| `test_outliers_harm_no_other_record` | The bounded job ended before a follower's metrics had brought the outlier to `status`. | A `print` sink into an unread pipe keeps the job from finishing. |
| `test_a_suggested_skip_hides_no_valid_record_after_*`, `test_blank_csv_lines_become_rows_once_an_edited_job_reads_one_column` | They need a checkpoint inside the file, and expected one before the job failed at its malformed line. The job got there in 50 ms. | `commit_file_prefix` stops a job over the well-formed file, checks its position, and repeats a run that got too far. The malformed line is written afterwards. |

**Failed attempt.** Stopping the unchanged job never gave such a checkpoint in 120 s. A job without state ignores `--batch-size`, and read the whole file in one checkpoint interval. A blocked `print`
sink did not hold it either, at any memory limit. A window query over the table makes the job read it in order, at one row for each epoch.

The assertions are unchanged. The product did not change, so there is no cost.
