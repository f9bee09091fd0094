# Bug 650: `sink.skip.rows` drops the earlier valid changes of a key

Found by the tester of the fixes of keyed sinks and `verify`. It is the remainder of [bug 523](bug-523-skipped-update-loses-row.md), and a part of it is open.

**How it showed.** A key got a valid value and, before the next checkpoint, one beyond `max.message.bytes`. After that message was skipped, the topic had no row for the key.

**Cause.** The updating operator emitted only the key's last change before a checkpoint, and the sink skipped that.

**Fix.** A sink that lists rows to skip makes the operator emit each change, as a skipped expression does (`SkipsRejectedRows`). A Kafka sink checks its messages before their checkpoint, so the resumed job computes
those changes again.

**Cost.** While the option is set, the query publishes every change, as Flink does. A rejected value that a later one would have replaced then needs its own id too.

**Open.** PostgreSQL rejects a row only after its checkpoint, and so does a broker whose limits the job could not read. If the sink had no `sink.skip.rows` then, the stored output has only the merged row, and the state
no longer has the earlier value. Only staging every change of every updating query would keep it; that was not attempted. `verify` reports such a key.
By the code, a sink that is moved while a key's current row is listed lacks that key for the same reason.

**Test.** `tests/integration/updates/test_skipped_sink_rows.py`, whose test of PostgreSQL is an expected failure.
