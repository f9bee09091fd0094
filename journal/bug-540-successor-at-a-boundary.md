# Bug 540: a successor at a boundary accepts windows that neither job has in full

Found by the tester of edits and the tester of the remaining leads. This also closes the rest of bug 424.

| How it showed | Cause | Fix |
|---|---|---|
| With another time zone, five hourly windows were in neither sink. | The boundaries were compared as local times. | They must be one instant, unless every event time is a plain TIMESTAMP field. |
| The records of a new partition or topic counted in neither job. | Only the partitions of the predecessor's checkpoint were searched. | The search uses a present listing, as an inherited start does. |
| A successor with a shorter join interval accepted a window with 50 of 60 matches. | The lookahead came from the successor's plan. | It comes from the predecessor's stored plan. |
| A partition that lagged at the admission lost its later records. | One record after the boundary in any partition sufficed. | Every partition's watermark must have passed it. |

The checks now are in `cluster/handover/boundary_checks.cpp`, and go through all tables of the predecessor rather than one match for each of the successor's.

The first fix of bug 424 rejected the last rule, because a lagging partition cannot be told from a quiet one. But a running job cannot tell them apart either: it waits, unless the table has an
idle timeout. The check now does the same. A run that ends exactly at the boundary still passes, since the unread records count too.

**Cost.** A recurring job over a quiet partition needs an idle timeout. A predecessor of format version 2 or earlier has no stored plan, so its zone's name must be equal, and the lookahead is the successor's.

**Tests.** `tests/integration/successors/test_successor_starts.py`.
