# Bug 697: on a node whose clock was ahead, a commit ended other partitions' steps early

It shares its tests with [bug 681](bug-681-slow-clock-ignores-append-times.md), which describes it.
