# Bug 474: the cluster's version rose while an older node was absent

**Symptom.** `simulate --kind upgrade --seed 9148246`, and 7 of 1,000 other seeds, could not roll back a partial upgrade.

**Cause.** The leader left, and its replacement won the election without having been in a view, so it knew none of the members. The last older node paused its polls, probed
its bandwidth, and had not joined after 5 s. The leader counted only the nodes that it knew.

This was the mechanism's second bug: the first fix was a minimum delay of 5 s. No delay is enough, since a node can be paused, excluded for 5 minutes, or in standby.

**Invariant.** The version does not rise while the log lists a node that lacks the next one.

| Option | Decision |
|---|---|
| A longer minimum delay | Rejected: it only makes the race rarer. |
| Wait until the view has its former size | Rejected: in this very seed, a new node would have stood in for the absent one. |
| Consult `lost_nodes` | Rejected: a leader without a former view records none. |
| **The log lists up to 8 nodes with the least version** | Chosen. The minimum delay is gone. |

A listed node is removed when it announces its exit, when another node has its address, or after 10 minutes of absence under one leader. That is below the default delay.
With more than 8 older nodes, an unlisted one can still be locked out, if it stays absent while all the others are replaced.

**Tests.** Half of the `upgrade` schedules now pause the last older node for up to 20 s. Without the fix 8 of 30 failed, and with it none of 2,000. `UpgradeBlockersTest` covers the three removals.
