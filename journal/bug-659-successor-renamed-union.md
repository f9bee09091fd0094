# Bug 659: a successor's union starts a table at another's end after a rename or with hints

Found by the second tester of the fixes of timing and starts. The renamed form is a regression of the fix of bug 615, and the hinted one the rest of bug 642.

**How it showed.** As in bug 642, but one table was renamed, or both had their ends in `OPTIONS` hints. Both started at one end, and 2 of 18 ids were lost.

**Cause.** Every table of a sink continued that sink's earlier table, unless another had exactly its name. A hinted table's name has a hash of the hint, which differs in each run.

**Fix.** In `cluster/handover/predecessor_positions.cpp`, a sink alone decides only if none of its other tables could claim the same match. Otherwise the name decides, or must agree with the sink, and
different ends refuse the successor. Once a table's hints have changed, its hinted copies go by the declared name.

A first version preferred an earlier hinted copy to the table without a hint. The test of bug 615 showed that this accepted an ambiguous start, so both now match.

**Cost.** A union is refused if two of its tables of one topic are renamed, or are changing hints on one table, and the earlier ends differ.

**Test.** `tests/integration/successors/test_successor_renamed_union.py`.
