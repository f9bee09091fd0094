# Bug 656: two declarations of a topic with disjoint keys are refused

Found by the tester of the fixes of keyed sinks and `verify`. It came from the fix of [bug 525](bug-525-two-declarations-share-keys.md).

**How it showed.** Two updating queries that wrote the keys `{"buyer":1}` and `{"seller":1}` to one topic were refused, also over a store of 0.4.0. The reverse held too: the CSV keys
(k, 1) and (2, k) were accepted if the constants' columns had one name, although both can be `2,1`.

**Cause.** `RefuseSharedUpdatingKeys` compared columns by name, as is right for a database table. A message key is what its format writes.

**Fix.** `src/sql/planner/message_key.h` compares the layouts. JSON keys are disjoint if one always has a field that the other lacks, after `key.fields-prefix`. So are CSV keys without format options that have
different numbers of fields, and messages without a key. Constants are matched by position in CSV, Avro and raw keys.

**Cost.** Keys of two different formats, and JSON keys that differ only in the order of their fields, still need different constants. The latter are one key for a consumer that decodes them.

**Test.** `tests/integration/updates/test_shared_topic_keys.py`.
