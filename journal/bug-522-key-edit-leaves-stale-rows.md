# Bug 522: an edit of an upsert sink leaves stale rows

Found by the review of the design, and shown by the tester of edits.

**How it showed.** After a reordered PRIMARY KEY, a topic had 24 keys for 12 groups. After two column names were swapped, keys without a further record kept the earlier meaning.

**Cause.** `KeepQuery` checked an updating query's expressions and destination, but not its sink's columns and options.

**Fix.** `CheckUpsertedRowsStayCurrent` refuses a change of the message key or the partitioner for every query whose rows replace each other, also
windows. For an updating query it refuses the sink's other changes too, unless the job has failed. Writing all keys again would not help a topic, because the
checkpoint has only a hash of the old key's options, so the old keys cannot be deleted. A database table may reorder its key.

**Cost.** Those edits need a new topic or table. [Bug 637](bug-637-key-edit-with-replaced-query.md) adds the type of a key column.

**Test.** `test_an_edit_of_the_sink_is_refused` in `tests/integration/updates/test_stale_rows.py`, and `test_an_edit_cannot_move_the_messages_of_a_key` in
`tests/integration/kafka_sinks/test_window_order.py`.
