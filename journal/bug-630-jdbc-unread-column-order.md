# Bug 630: a value in an unread column makes a `jdbc` row late

The tester of the PostgreSQL fixes gave each tenth of 1,000 rows `'infinity'` in a column that no query read. The windows counted 901 rows. This was a regression of the fix of [612](bug-612-computed-event-time-is-not-sorted.md).

The sorter decoded all columns, and put a row that did not decode last, for the job to report. The job decodes only the columns that it reads, so it accepted the row, which was then late. The sorter now decodes
only the event time's columns, so a row has no time there exactly if it has none in the job. That costs nothing.

Test: `test_unread_column_makes_no_row_late`.
