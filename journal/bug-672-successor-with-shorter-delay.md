# Bug 672: a successor at a boundary with a shorter watermark delay accepts a partial window

Found by the tester of the operator's tools. It is the rest of [bug 540](bug-540-successor-at-a-boundary.md).

**How it showed.** A bounded job with a delay of 30 s ended before five punctual stragglers of its last window. A successor with a delay of 1 s was accepted, and that window kept 10 of 15 records.

**Cause.** The search for unread records decided lateness by the successor's delay, although the windows are the predecessor's.

**Fix.** It takes the delay from the predecessor's identity, as it does the lookahead from its plan. A successor with a longer delay is therefore no longer refused for records that the predecessor would have dropped.

**Cost.** None.

**Test.** `test_the_watermark_delay_of_the_predecessor_decides_which_records_are_late` in `test_successor_starts.py`.
