# Bug 647: after a failover within a unit, older upserts overwrite newer ones

The tester of the PostgreSQL fixes promoted an asynchronous standby that lacked the first round of a large unit. Parts of the second round reached it, and the retry then wrote the first round over them. 24,765 of 60,000 totals were stale behind a final marker.

The invariant of [532](bug-532-marker-passes-rows-lost-in-a-failover.md) covered a unit's predecessor, but not the earlier rounds of one unit. A part of a sink with a key now commits only if its database lists all parts of the earlier rounds. Otherwise the unit is retried from its
start. The store still has the unit, so the job need not fail.

The cost is one statement for each part after a unit's first 8 MiB. Test: `test_each_key_has_its_last_row_after_a_failover_between_rounds`.
