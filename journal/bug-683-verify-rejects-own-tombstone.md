# Bug 683: `verify` rejects an upsert topic whose raw value is NULL

Found by the tester of the connectors.

**How it showed.** The job rightly wrote a tombstone, and `verify` called it missing.

**Cause.** Tombstones were dropped from the sink's last rows, but not from the reference's.

**Fix.** The last rows keep them. The reference's tombstone matches a tombstone, or a key without any message, as after compaction.

**Test.** `test_a_null_raw_value_is_a_tombstone`, with a lost, a changed and a repeated message.
