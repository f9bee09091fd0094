# Bug 512: a plain table's rows expired by their event times

It shares its fix and its tests with [bug 511](bug-511-ttl-clock.md), which describes it.
