# Bug 694: a partition that was added during a stop held the watermark of the whole backlog

It shares its fix and its tests with [bug 680](bug-680-backlog-holds-the-watermark.md), which describes it.
