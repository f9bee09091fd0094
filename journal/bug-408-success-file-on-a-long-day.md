# Bug 408: a success file precedes the rows of a repeated hour

**Symptom.** On the day that daylight-saving time ends, `_SUCCESS` appeared with 1,385 of a day's 1,440 rows, and with 5 of 60 for one hour.

**Cause.** The partition's local time became an instant, and the delay was added to that. A local day of 25 hours ends an hour later.

**Options.** Adding the delay to the local time alone gives the file of a 23-hour day earlier than before, which shortens a delay that was meant as slack for late records.
`ToTimerInstant` assumes a shift of one hour, which is wrong for Lord Howe Island. The last occurrence of the partition's end makes the hour before the change wait
for an hour too long. So a partition ends at the later of the old instant and the one after the last occurrence of its last local millisecond.

**Test.** `test_a_success_file_follows_its_rows_across_a_clock_change` fails with release 0.3.0 for all four days on which a clock is set back.
