# Bug 744: a record of a producer with a wrong clock makes a successor accept partial windows

Found by the tester of the fixes of upgrades and verdicts. It is the rest of [bug 679](bug-679-successor-after-future-record.md).

**How it showed.** With `CreateTime`, a record's event time and Kafka timestamp were both years ahead. The successor was accepted although 20 records before its boundary were unread.

**Cause.** The search for unread records compared the event time with the record's own timestamp, whereas a job limits that to the present.

**Fix.** The search limits it to the present too.

**Cost.** None.

**Test.** `test_a_future_kafka_timestamp_does_not_pass_the_boundary` in `test_successor_starts.py`.
