# Bug 624: a query without state read a topic in watermark order

**Found by** the tester of the operator's tools. With a sink of the trigger `partition-time` and no stateful query on the topic, one record of 2099 moved the marker to 2098 and wrote a
success file early. An edit that removed the table's last stateful query failed the job, and a quiet partition held the rows.

**Cause.** `PipelineAssignment` chose append order only for tables that a stateful operator reads. The plan's identity and the reference took append order for every query of the table.

**Fix.** A sink that needs watermarks now counts like a stateful operator. A stored job continues through the existing change from watermark order to append order.

**Cost.** Such a stored job gets `start_append_order` overrides, which only the reference replays. A marker that is already in the future stays there.

**Tests.** `tests/integration/completeness/test_stateless_watermarks.py`, and `test_a_stateless_query_with_watermarks_continues_in_append_order` on a store of 0.4.0.
