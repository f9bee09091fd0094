# Bug 513: a change of `scan.order` expired all state

It shares its fix and its tests with [bug 511](bug-511-ttl-clock.md), which describes it.
