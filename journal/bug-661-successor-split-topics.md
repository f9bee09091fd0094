# Bug 661: at a boundary, a topic with another event time expression is not checked

Found by the second tester of the fixes of timing and starts. The fix of bug 645 had reopened this part of bug 540.

**How it showed.** A successor split a table of two topics, and spelled one's event time differently. It was accepted although a window had 15 of its 20 records.

**Cause.** The tables with the predecessor's event time displaced all others, also the only reader of a topic.

**Fix.** `ListUnreadPartitionsByTable` chooses the tables for each topic, so every topic that the successor reads keeps one. It costs nothing.

**Test.** `tests/integration/successors/test_successor_split_topics.py`.
