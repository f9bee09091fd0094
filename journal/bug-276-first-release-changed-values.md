# Bug 276: the upgrade from 0.1.0 keeps keys whose values have changed

Found by the tester of upgrades and connectors. It is the rest of bug 269 and of the truncation of nested timestamps. Commit 6cdd2df has it;
256570b computes the values of 0.1.0.

**How it showed.** Release 0.1.0 stops inside a window whose key is a cast MAP, MAP_KEYS of one, or a function of a TIMESTAMP(3) from a MAP
or `ARRAY[]`. The unchanged job resumes, and commits two rows for one group, such as 40,602 and 109,398 instead of 150,000. The same store
of 0.2.0 is refused.

**Promise.** Such queries resume only with `--allow-changes` (CHANGELOG.md), and a difference that affects results is refused (ED5).

**Cause.** Only the current fingerprints have the terms "map cast order" and "nested truncation". `MatchVersion1Queries` compares
`version1_signature`, which lacks them, and then gives the saved query the current fingerprints.

**Fix.** A query of 0.1.0 does not match if its state fingerprint has one of those terms (`HasRedefinedState`). It is refused as changed, like that of 0.2.0, and
`--allow-changes` replaces it. The saved keys cannot be converted, since they are results of functions of the earlier values.

**Test.** `test_the_upgrade_splits_no_group` in `tests/integration/upgrades/test_upgrade_limits.py`.
Its two cases fail at 6cdd2df.
