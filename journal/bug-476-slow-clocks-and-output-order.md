# Bug 476, open: clocks that are seconds behind put an output topic out of order

The fix of [bug 475](bug-475-clock-error-and-output-order.md) revealed it, and that entry describes it.
`test_output_keeps_its_order_when_all_clocks_are_seconds_behind` is expected to fail.
