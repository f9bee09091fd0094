# Bug 514: a savepoint gives one operator the expiry times of another

**Found by** the testers of state and of the operator's tools, independently.

**How it showed.** Two joins or deduplications with different TTLs held the same rows in runs. After `--from-savepoint` or `--predecessor`, one lost 29,000 rows or committed 64,904 duplicates.

**Cause.** A segment's times are relative to its `SegmentInfo`, which is in the block's header, so the two objects had equal bytes. A savepoint stores equal bytes once. The restore opened one
`StateObject` for that extent, whose only reader kept the header of its first caller.

**Invariant.** What is cached for an extent is found by the extent and by everything else that it was computed from.

| Option | Decision |
|---|---|
| The copier keeps equal objects apart. | Rejected: savepoints that exist would still restore wrongly. |
| The restore opens one object for each header. | Rejected: `StateCache` also hands out objects by extent, and does not read headers. |
| An object has one reader for each `SegmentInfo`. | Chosen. `RunSegment::Open` asserts that the reader has the caller's. |

**The same mistake elsewhere.** `StateCache` kept a block's rows of some key groups under the extent alone. Operators with equal blocks and keys of different lengths could have read each other's selection.
That was found by reading, and not seen in a job. A copy now has its `BlockFilter`.

**Cost.** A lock and a map lookup for each opened segment; not measured. A job that 0.4.0 has restored and checkpointed again has stored the wrong times, which nothing can repair.

**Tests.** `test_file_job_is_restored[release-0.4.0-ttl.tar.xz-savepoint]` restores a savepoint with shared extents, and fails with 0.4.0. The first recording, at a memory limit of 256 KiB, passed with
0.4.0 too, and is kept as `ttl-tiny-memory`. `StateCacheTest.CopyFilteredByAnotherKeyIsNotUsed` covers the copies.
