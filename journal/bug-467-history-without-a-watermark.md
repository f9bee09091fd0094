# Bug 467: an operator with history started empty over a table without a watermark

A replaced deduplication by `PROCTIME()` emitted a key a second time, and a replaced regular join lost its matches with earlier rows. Over a table with a `WATERMARK`, both edits were refused.

`FindCompleteness` took a table without a watermark for unread. That was harmless while every stateful operator needed an event time. The exception is gone:
such a table's read rows may have any time, which stateless queries ignore and operators with history refuse.
