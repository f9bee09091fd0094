# Bug 362: REPLACE does not find a string with an unpaired surrogate

Found by the third tester of the fixes. 256570b and 6cdd2df have the wrong output value too, but give Flink's rows for the comparison.

**Symptom.** If the JSON field `name` ends with half an emoji, `REPLACE(s, name, '***')` leaves the name in the output, and `WHERE REPLACE(s, name, '?') = 'hello ?'` drops the row.
The row without a surrogate is right.

**Promise.** A query gives Flink's rows, and a job continues after an upgrade.

**Cause.** `IsCopiedArgument` marks the surrogates of only the first argument, so the search string has `?` where the text has a mark.

**Fix.** `MarkStringArguments` marks the other strings of REPLACE, SPLIT_INDEX, TRANSLATE, OVERLAY, LPAD and RPAD wherever the text is marked. It runs after the plan's identity is taken,
so fingerprints stay the same. Cost: the scan outputs more columns. A search string from a regular expression or `JSON_VALUE` stays unmarked.

**Test.** `surrogate_in_replaced_string` and `surrogate_in_compared_replacement` in `tests/cases` failed before.
