# Bug 418: `verify` requires rows of a union that lie beyond the marker

**Found by** the simulator's new marker check, which asks the reference for the rows that are due at a marker, as `verify` does. 3 of 1,500 schedules
failed, all with ROLLUP or GROUPING SETS and a marker 1 ms before a fire time. The first guess was a false marker. The marker was right.

**Cause.** The reference described the due rows as a prefix of its output, which ended where the root's watermark passed the marker. A union passes the
rows of its first branch on while the others still hold its watermark, so the prefix had rows of a later window. For a running or killed job whose
checkpoint fell within the firing of that window, `verify` would call them missing. No output was wrong.

**Options.**

- Treat one table watermark as one step for all branches. That covers ROLLUP, but not branches over different tables.
- End the prefix when the first branch passes the marker. `verify` would then not require the rows of a branch that lags.
- Judge each row by the watermark of its own branch, with one bit for each row. This was chosen: it is exact for every union.

**Tests.** `DueRowsTest` in `tests/reference`, and every simulated schedule with such a union.
