# Bug 503: future-dated rows of a file stalled the topics

It shares its fix and its tests with [bug 511](bug-511-ttl-clock.md), which describes it.
