# Bug 645: a right successor is refused if two tables of a topic have other event times

Found by the tester of the fixes of starts.

**How it showed.** Two tables of one topic ended at different offsets, each after the boundary in its own event time. The successor was refused for an unread record.

**Cause.** The fix of bug 540 judged what each table had left by every table of that topic.

**Fix.** The tables with the same event time decide, or else the one of the same name, and only otherwise all. It costs nothing.

**Test.** `tests/integration/successors/test_successor_event_times.py`.
