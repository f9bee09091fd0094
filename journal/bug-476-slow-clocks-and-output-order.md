# Bug 476, partly open: clocks that are seconds behind put an output topic out of order

The fix of [bug 475](bug-475-clock-error-and-output-order.md) revealed it, and that entry describes it. [Bug 664](bug-664-fast-clock-of-two.md) has its fix, its tests and what remains.
