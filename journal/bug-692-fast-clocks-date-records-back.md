# Bug 692: nodes whose clocks were ahead ended the first steps of an attempt early

It shares its tests with [bug 681](bug-681-slow-clock-ignores-append-times.md), which describes it.
