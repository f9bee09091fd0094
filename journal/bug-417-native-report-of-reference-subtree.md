# Bug 417: a query with a reference subtree was called native

**How it showed.** A join over a join runs as one instance on one thread, and the physical plan says `[reference subtree]`. `explain`, the report and the metric called its query native.

**Cause.** `QueryReport::is_native` answered two questions: whether to tell the user of a fallback, and whether to shorten epochs for the large rows of reference operators. A subtree of only native stages needs the first and not the second.

**Fix.** `has_reference_operators` answers the second, so epochs keep their length. A third mode was rejected, because the API documents two.

**Test.** `PhysicalPlanTest.ReportsAReferenceSubtreeOfNativeJoins`. `test_derived_order.py` had listed two such queries as native.
