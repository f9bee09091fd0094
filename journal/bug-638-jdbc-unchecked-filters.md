# Bug 638: further pushed filters select other rows than in Flink

The tester of the PostgreSQL fixes compared 30 conditions with Flink 2.2.0, and nine differed: a comparison within `IS TRUE`, CASE or `IS NOT DISTINCT FROM`, LIKE with a backslash or with `_` over a line feed, `citext`, an enum,
a nested domain, and TIME. The fix of [535](bug-535-filter-differs-from-the-servers.md) had listed the unsafe forms and types.

The check now lists the safe ones.

- Every comparison of a column is checked, at any depth. The exceptions are a comparison with a function's result, which the connector cannot send, and an OR with such an operand, which is in each of its clauses.
- Only `text` and `varchar` compare as text. An enum, a `uuid` and other types have the equalities that are known to agree. Domains are resolved to any depth.
- LIKE needs a literal pattern that the server's escape character does not change. Refusing every `_` would have refused ordinary queries, so the copy records which columns have a line terminator.

Flink sends a TIME literal as NULL and selects no row. That is now a deliberate difference, because a refusal would stop an ordinary query whose result is right. `IS NULL` is no longer refused on a column that the declared scale only rounds.

The cost is a regular expression for each copied row, and the refusal of some forms that Flink does not push. The further forms in the tests follow from the connector's source, and were not run in Flink. Tests: `test_jdbc_source_filters.py`.
