# Bug 614: the next offsets precede rows that a stateless query has published

Found by the tester of the operator's tools.

**How it showed.** A job with a window query and a stateless one was stopped under load. A consumer that continued the stateless query at the offsets of `status` repeated 800 of 5,840 records.

**Cause.** `status` printed the least offsets of all pipelines, which are right for the consumer group's lag. The stateless queries are usually ahead of those.

**Fix.** `server/next_offsets.cpp` prints the positions of the stateless queries. If those differ within a table, each list names its sinks. It costs nothing.

**Test.** `tests/integration/consumer_groups/test_next_offsets.py`.
