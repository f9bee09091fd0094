# Bug 277: MAP_KEYS of a cast MAP above UNION ALL splits a group at the upgrade

Found by the tester of upgrades and connectors. It is the rest of bug 269. Commit 6cdd2df has it; 256570b does not reorder a cast MAP.

**How it showed.** A view casts a MAP below a UNION ALL or a deduplication, and a window groups by `MAP_KEYS(map)[1]`. The store of 0.2.0
resumes unchanged, and one group is committed as 21,585 and 128,415 instead of 150,000. Without the operator in between, the upgrade is
refused.

**Promise.** A cast MAP in MAP_KEYS or MAP_VALUES resumes only with `--allow-changes` (CHANGELOG.md, ED5).

**Cause.** `DependsOnMapCastOrder` finds only a cast within the same expression, and `ComparesCastMaps` only a key whose type has a MAP.

**Fix.** MAP_KEYS or MAP_VALUES of a column gets the term "map cast order" if any node below casts a MAP, in a projection, a filter or a join's condition. As for
keys, the cast need not be of that column, so a few unaffected queries are replaced too.

**Test.** The case `united-map-keys` of `test_the_upgrade_splits_no_group` in `tests/integration/upgrades/test_upgrade_limits.py`.
It fails at 6cdd2df.
