# Bug 730: a `jdbc` sink gets values from the middle of a checkpoint

**Found by** the third tester of the fixes of sinks. It was a regression of an attempt at [bug 650](bug-650-skipped-sink-row-loses-changes.md), which describes it. That attempt was undone, and no release had it.
It has no test of its own.
