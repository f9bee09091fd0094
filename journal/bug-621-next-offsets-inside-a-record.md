# Bug 621: the next offsets skip the other rows of a record

Found by the tester of the operator's tools.

**How it showed.** A job in watermark order stopped after the first of 500 rows of a JSON array. `status` printed the offset after that record, so a consumer that started there omitted 499 rows.

**Cause.** The position was rounded up to an offset, and printed as exact.

**Fix.** `status` prints no offsets for such a topic, and names each partition's record and row instead.

Ending the stop at a record's end was the other option, and is impossible in watermark order. The rows of a record have ascending order keys that interleave with those of other partitions,
so there may be no cut at which every partition is between two records.

**Cost.** Whoever continues such a query elsewhere must drop the named rows there. A resume and a successor are not affected.

**Test.** `test_a_stop_inside_a_record_names_the_row_instead_of_offsets` in `tests/integration/consumer_groups/test_next_offsets.py`.
