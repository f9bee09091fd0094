# Bugs 430 and 431: two remainders of skipping idle tables

## Bug 430: the table was idle before the operator existed

`propagate_idleness` is recorded when a table *becomes* idle, and idleness survives a restart. So the job that bug 85 had stalled under 0.3.0 stayed stalled
after the upgrade, as did a join that was added over an idle table. On live Kafka they emitted 1 and 0 rows, where a new job emitted 14.

| Option | Verdict |
|---|---|
| Let the override take effect in the middle of an idle period | Not built. Other tables pass a quiet one, so none of its steps need end. The native merge and the reference would each need a new kind of event. |
| Make the table's partitions active for one step at the start | Chosen. The end of an outage does the same, and the existing overrides record it. |

`test_an_added_join_skips_a_table_that_is_already_idle` covers it.

## Bug 431: `verify --strict` passed late results

It counted only source records whose *scan* was ahead of their partition. An operator that skips an input rises above its scans, and what it drops is usually
a result. Four live runs had 90 to 102 such rows in one sink, and three of them reported no dependence on overrides. A late row now counts too if its operator
is ahead of an input. `test_idle_timeout_can_be_added_and_removed_between_runs` checks the count and the verdict.

## What held

Those four runs took 140 s each over three topics that fell silent at random, with 30 kills, 42 stops, 12 added joins, 1 to 3 nodes and spilling limits; one began under 0.3.0.
In a FULL JOIN of two aggregates, every window sum of the sent records was either in the sink or in the audit trail, exactly once.
