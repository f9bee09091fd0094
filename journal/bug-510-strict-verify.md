# Bug 510: `verify --strict` accepted records that an override had made late

Found by the tester of the core under faults. A job dropped 38 of 62 records that `reference` without overrides kept, and `verify --strict` printed `verified`.

**Cause.** A late record counted as dependent only if it met a watermark above its own partition's. An override can also raise that one early, as `ignore_timestamps` did.

**Fix.** `OverrideDependence` applies the definition instead of a local rule: it replays the queries that have late records without the timing decisions, and counts each report that then disappears.
It keeps the overrides that describe the input, such as when a partition was added.

That also counts a straggler which a quiet partition would have kept had it not become idle. `test_verify_counts_the_late_records_that_depend_on_an_idle_override` had demanded the opposite in append order, and now demands this.

**Cost.** `verify` takes twice as long for a job with both late records and timing overrides. It still cannot see an override that changes rows without making one late, as through a TTL,
nor one that is missing. `simulate --kind timing` checks those.

**Test.** `test_strict_verify_tells_a_straggler_from_a_record_that_a_clock_override_made_late`.
