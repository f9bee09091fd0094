# Bug 329: `verify --from` rejects correct rows whose window columns are NULL

Found by the tester of the fixes to the Kafka connector. Commits 256570b and 6cdd2df have it.

**How it showed.** A FULL window join wrote the window columns of its left side. A whole `verify` passed, but one with `--from` exited with 1 and listed
padded rows as unexpected. The inner and left joins of the same jobs passed.

**Promise.** `--from` verifies the windows of its range, or reports the sink as not verifiable (`docs/audit.md`).

**Cause,** inferred from the output. A row with a NULL window counts as within every range, but the reference starts at recorded positions, and so lacks the earlier ones.

**Fix.** If an outer join can pad all of a sink's window columns, a range replays the whole input, so every row without a window is compared. `--until` had the same defect.
Ignoring those rows was rejected: a lost one would have passed.

**Cost.** Such a sink needs all its input, as one with an interval join does.

**Test.** `tests/integration/verification/test_verify_padded_windows.py`.
It failed before the fix.
