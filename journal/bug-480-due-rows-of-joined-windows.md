# Bug 480: `verify` missed lost rows of a regular join of window results

After version switches, `verify` had required as few as 311 of 581 committed rows. The first guess was that it ignores former versions.

In 24 life-cycle sequences with 108 switches, half of them stopped and half killed, up to three rows of each version were deleted and changed, one at a time.
`verify` found all 307 changed rows and 300 of the deleted ones. The other 7 were all in regular joins of two window aggregates, which had not been switched. No release has regular joins.

## Cause

A checkpoint can precede the firing of a due window, so a joined row is due only once the marker has reached the results that it joins. The reference therefore used the greatest
watermark of the join's inputs, both for "before this step it was below the marker" and for "after it, it is not above". The second input to reach the marker emits all
joined rows, and by then the first had failed the first condition. So no row of the last advance was due, nor any row while one table was ahead.

## Fix

The first condition uses the join's own watermark. The second keeps the greatest one, unless the job has drained: a stop fires every due window.

| Option | Verdict |
|---|---|
| Always use the join's own watermark | It reports rows of a running job that are not lost. |
| Store each result's watermark in the reference's join | Not built. It would be exact for a running job with one table ahead, but changes the saved state of a reference operator. The manual states that limit. |

The test is `test_due_rows_of_joined_windows.py`.
