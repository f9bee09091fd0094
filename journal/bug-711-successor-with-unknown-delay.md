# Bug 711: a WATERMARK with an unknown delay counts as one without a delay

Found by the tester of the fixes of starts and operators. It is the rest of [bug 672](bug-672-successor-with-shorter-delay.md).

**How it showed.** With `LEAST(ts, append_time) - INTERVAL '30' SECOND`, a successor at a boundary was accepted before five punctual stragglers, and 13 of 18 records were counted.

**Cause.** An absent delay was read as 0.

**Fix.** The search for unread records evaluates the predecessor's WATERMARK, bound to the columns of the successor's table. The search before a late start had the same default, and now evaluates the delay of each row.

**Cost.** The successor's table must declare the columns of such a WATERMARK for one run. For a predecessor without a stored plan, the successor's WATERMARK stands in.

**Tests.** `test_a_watermark_without_a_known_delay_decides_which_records_are_late` and `test_the_watermark_delay_bounds_expired_records`.
