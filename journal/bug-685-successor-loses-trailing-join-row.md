# Bug 685: a successor at a boundary retires a predecessor that still holds trailing rows

Found by the tester of the operator's tools.

**How it showed.** A job with windows over a LEFT interval join stopped after its watermark had passed the boundary, but before a padded row of its last window was due. The successor retired it, and the row was in neither sink.

**Cause.** The check compared the query's watermark without the limit that trailing rows put on its marker. Two other callers had each combined the two themselves.

**Fix.** All three use `GetCompleteWatermark`.

**Cost.** Such a predecessor must run until its marker has passed the boundary, as the refusal already said.

**Test.** `test_a_successor_waits_for_the_trailing_rows_of_its_predecessor` in `test_successor_starts.py`.
