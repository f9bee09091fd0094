# Bug 501: an idle table drops punctual records beside a slow node, or with a longer append delay

Found by the tester of the input's timing.

## How it showed

While one of three nodes was busy for seconds, idle tables on the others lost 6 of 12 punctual records as late. Without any fault, a table with
`scan.order.max-append-delay` = 10 s in a union lost the first record after each idle period.

## Cause

An idle table follows the watermarks of the tables that pass it. A report's `caught_up_age` did not grow while it waited for the slow node, whose report then brought a current clock.
And a pass used the other table's append delay, or happened as soon as the clocks were 5 s apart, although a record was buffered.

## Fix and cost

Those of [bug 500](bug-500-table-passed-without-proof.md). A quiet table with a long append delay now holds the tables that it meets for that delay.

## Tests

`test_idle_table_is_passed_only_after_its_own_append_delay` in `test_input_timing.py`, and `simulation_timing`, which pauses nodes.
