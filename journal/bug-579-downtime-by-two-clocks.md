# Bug 579: a resume under a leader with another clock delayed windows

It shares its fix and its tests with [bug 664](bug-664-fast-clock-of-two.md), which describes it.
