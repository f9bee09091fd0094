# Bug 638: further pushed filters select other rows than in Flink

The tester of the PostgreSQL fixes compared 30 conditions with Flink 2.2.0, and nine differed: a comparison within `IS TRUE`, CASE or `IS NOT DISTINCT FROM`, LIKE with a backslash or with `_` over a line feed, `citext`, an enum,
a nested domain, and TIME. The fix of [535](bug-535-filter-differs-from-the-servers.md) had listed the unsafe forms and types.

The check now lists the safe ones.

- Every comparison of a column is checked, at any depth. The exceptions are a comparison with a function's result, which the connector cannot send, and an OR with such an operand, which is in each of its clauses.
- Only `text` and `varchar` compare as text. An enum, a `uuid` and other types have the equalities that are known to agree. Domains are resolved to any depth.
- LIKE needs a pattern that the server's escape character does not change; the connector drops an ESCAPE clause. Refusing every `_` would have refused ordinary queries, so the copy records which columns have a line terminator.

Flink sends a TIME literal as NULL and selects no row. That is now a deliberate difference, because a refusal would stop an ordinary query whose result is right. `IS NULL` is no longer refused on a column that the declared scale only rounds.

A run of 41 conditions in Flink, with both values of `filter.handling.policy`, showed two that the first version of this fix still accepted: an empty pattern, and two `time` columns with a fraction.
The properties of the values now come from the copied rows themselves. That also removes a second scan, which had its own snapshot and called a view's functions again.

The cost is a pass over each copied row on the leader, and the refusal of some forms that Flink does not push. A refusal for a column's values follows the copy. Tests: `test_jdbc_source_filters.py`, and `test_jdbc_pushed_predicates.py` with
the conditions that were run in Flink.
