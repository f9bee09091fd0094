# Bug 596: `verify --from` needs expired input for a temporal join, and for a successor

Found by the tester of billing workflows, and the tester of the leads.

**How it showed.** After the first bid had expired, no invoice with a temporal join could be verified. Nor could a successor verify a range before its handover.

**Cause.** One start served all tables, so the versioned table's unbounded lookback applied to the bids. And only the job's own store was searched for recorded positions.

**Fix.** Each table starts at its own entry. The history begins with the entries of the predecessors' stores, which are opened only for `--from`.

**Test.** `test_a_range_is_verified_after_the_first_event_has_expired` and `test_a_successor_verifies_a_range_from_the_positions_of_its_predecessor`, both with planted errors.
