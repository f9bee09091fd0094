# Bug 318: `--discard-flink-output` ignores a relative path

Found by the tester of the fixes to the operator's tools. The option is from 17409c8d, the fix of bug 256; commits 256570b and 6cdd2df lack it.

**How it showed.** `reconcile --publish` reads wrong files in `flink/results`, which are then removed. With `--discard-flink-output flink/results`, the next command prints `reconciled`
and exits with 0, although the session is in neither engine's output. With the absolute path it publishes the session.

**Promise.** `reconcile` exits with 0 only when nothing is missing (VA18).

**Cause.** The log has canonical paths. `DiscardOutput` compares the argument as text, and ignores a location that it does not find.

**Fix.** The arguments of both options are normalized as the log's locations are, and a directory also stands for its sinks' subdirectories. A location in no entry of the
selected sinks' logs is refused. Earlier entries count, so that the command can be repeated.

**Test.** `test_a_discarded_location_is_not_ignored` in `tests/integration/cutover/test_handover_verdicts.py`.
It failed before the fix.
