# Bug 504: a job that is stopped while its tables are idle loses the windows of its backlog

Found by the tester who worked as a billing team.

## How it showed

A job was stopped while its bids and rates were idle. After the resume, an hour's invoices had 157 of 3,867 impressions: every window before the next rate change was lost.

## Cause

The rule of [bug 505](bug-505-backlog-moves-records.md) moved the new rate into the step of the previous one. There it took effect while the bids were still idle, and they followed its watermark.

## Fix and cost

Those of bug 505. The rate keeps its own step, and the bids become active before any later step of another table.

## Tests

`test_backlog_after_a_stop_of_idle_tables_loses_no_window` in `test_input_timing.py`, and `simulation_timing`.
