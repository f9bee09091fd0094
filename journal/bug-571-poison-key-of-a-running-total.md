# Bug 571: a key that PostgreSQL rejects fails a running total for good

The billing tester produced one advertiser with U+0000, and the tester of the leads one of 4,000 characters, which exceeds an index entry. Every edit that removes
the key changes the aggregate's state and is refused, and no skip applied to a `jdbc` sink.

Letting `lockstep.skip.failing-results` cover the encoder would fix only U+0000: the server rejects the long key after its checkpoint. So the sink has `sink.skip.rows`,
like a Kafka sink. After a rejection, the writer finds the first rejected row by a binary search over prefixes, in savepoints that it rolls back. The error gives that row's id,
and the id of its key, because each update of a total is another row. Skipped rows are recorded in a third table, in the transaction of their part, for `audit`.

The cost is about 17 trial writes before a failure is reported. A deferred constraint fails at COMMIT, and its row is not found. Tests: `test_jdbc_rejected_rows.py`.
