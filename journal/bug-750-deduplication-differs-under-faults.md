# Bug 750: a deduplication by event time with a TTL differs under faults

**Found by** the third tester of the fixes of timing, whose random comparison with a fault-free live job showed it in 7 of 9 jobs.

**Status.** Open and untraced. After the fixes of bugs 735 and 742, three of five jobs still lacked 34 of 501 rows and had 7 others. [Bug 680](bug-680-backlog-holds-the-watermark.md) has that run. It may be a form of that bug.

**Test.** None yet, since no particular sequence of faults is known to cause it.
