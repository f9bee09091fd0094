# An edit moved a cutover before its lookback (bug 436)

The check of a late start ran only for a job without a checkpoint. But `lockstep.window-end.after` may move back as long as the watermark has not reached the new value.
A job that started at second 40 with a lookback of 30 s could move its boundary from 70 to 50, although the next window needs the records from second 30 on.

Admission now repeats the check, on the stored start offsets, whenever the boundary decreases. Checking at every resume was rejected: the start offsets of a long-running job
have expired, so it would be refused.

The test is `test_an_edit_cannot_move_the_boundary_before_the_lookback`.
