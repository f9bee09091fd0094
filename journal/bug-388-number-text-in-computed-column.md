# Bug 388: the cast of a number in a computed column is removed across a watermark

Found by the tester of the fixes to casts. The fix of bug 366 introduced it; release 0.2.0 is right.

**How it showed.** A table with a watermark has the column `f_text AS CAST(f AS STRING)`. For the FLOAT 19.99, `CAST(f_text AS DOUBLE)` is `19.99` in Flink and
`19.989999771118164` in Lockstep. A column `CAST(d AS VARCHAR(4))` is no longer truncated below a sink's cast, a CASE or a union. Such a job of 0.2.0 is also refused at the upgrade.

**Cause.** `is_number_text` passes the table's watermark, across which Flink does not simplify two projections together. Without a watermark, Flink removes the cast too.
In a filter it depends on the connector: the cast is removed with the oracle's source, which accepts the watermark, and stays with the stock filesystem connector.

**Fix.** `ProtectNumberCasts` clears the mark throughout each column of a table with a watermark. `MergePendingCast` now requires the mark on the inner cast, so another input
of a union cannot restore it. A filter keeps the cast, as in 0.2.0; that remainder belongs to bug 366.

**Test.** The case `number_text_in_computed_column`. Its last query has no watermark, and is right.
