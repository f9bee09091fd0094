# The life-cycle fuzzer judges Kafka markers by offset

**Problem.** "Row behind the marker" meant that a due row was in one read and not in the read before. An open transaction hides the committed rows after it from a
`read_committed` consumer, so a row that was committed before the marker could be reported. 4 of 5,000 sequences of release 0.3.0 had such a report.

**Options.** Waiting for open transactions at each read lets the transaction of every killed process time out before its restart, so fencing would not be tested. Excusing the hidden rows of
only the previous read is too weak: a row that is written after a marker and stays hidden for two reads lies below the second read's high watermark.

**Decision.** Each row's offset is compared with the high watermarks of every marker that was read, which is the rule that the manual gives consumers. That also catches a row which
was written between the listing of the high watermarks and the read of the rows, and which the old check missed. File sinks are judged as before.

**Test.** `test_life_cycle_checker_judges_a_hidden_row_by_its_offset` hides a row for two reads, once before and once after the marker.
30 sequences passed with the new check.

**Not traced.** Seed 17994515013 gave such a report with release 0.3.0. A seed does not fix the timing, and three runs with that release's binary and fuzzer gave none.
