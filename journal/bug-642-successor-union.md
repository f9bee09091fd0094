# Bug 642: a successor that unites two queries starts one table at the end of the other

Found by the tester of the fixes of starts.

**How it showed.** The next run of a recurring job wrote `recent UNION ALL settled`, two tables of one topic, to the sink of one of them. Both started at that one's end, and 2 of 18 ids were lost.

**Cause.** The fix of bug 615 paired a table by its sink before its name, although the sink still read its earlier table.

**Fix.** A sink does not pair a table with one that its queries still read under the same name. It costs nothing.

**Test.** `tests/integration/successors/test_successor_union.py`.
