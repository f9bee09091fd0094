# Bug 563: a proto2 map with only unknown enum numbers is empty instead of NULL

Found by the tester of other projects' public bug reports.

**How it showed.** The column was `{}` where Flink has NULL.

**Cause.** The parser decided whether the field was present before it dropped the entries that Java moves to the unknown fields.

**Fix.** A repeated field without remaining values is absent.

**Cost.** None.

**Test.** `test_map_with_only_unknown_enum_numbers_is_null` in `tests/integration/formats`.
