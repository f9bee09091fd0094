# Bug 655: `verify` prints a differing row's control characters

**Found by** the tester of the fixes of keyed sinks and `verify`. It is the remainder of [bug 568](bug-568-record-controls-terminal.md), whose fix covered errors and logs but not the
examples of `verify` and of `diff` between directories. Those now pass through `MakePrintable` too, at no cost that matters. JSON output keeps C1 controls, since programs read it.

**Test.** `test_a_differing_row_is_printable`.
