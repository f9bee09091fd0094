# Bug 654: one fast clock of three decides as soon as another node leaves

Found by the tester of the timing fixes. It is the remainder of bug 509.

## How it showed

In 10 restarts on two nodes, of which one was 5 s ahead, 15 punctual records were lost as late. With a clock 30 minutes ahead, a future timestamp expired the state of a TTL of 10 minutes.

## Cause

The median of an even number of clocks was the upper middle one. It dated the first records of an attempt back, and replaced ignored timestamps.

## Fix

A plan also carries the distance to the lower middle clock. The upper one still decides whether a timestamp is in the future. The lower one applies where the wall time advances a table's clock, dates
a record back or bounds a pass. Beside one slow clock, a restart therefore waits one append delay more.

## Test

`test_one_fast_clock_of_three_expires_no_state[True-45]` in `test_wrong_node_clock.py`.
