# Bug 745: an outlier that is its partition's last record makes a successor accept partial windows

Found by the tester of the fixes of upgrades and verdicts. It is the rest of [bug 679](bug-679-successor-after-future-record.md).

**How it showed.** In watermark order, one of two partitions lagged at 39 s, and its last record was two hours ahead. A successor at 60 s was accepted, and that partition's later records were in no window.

**Cause.** A jump over the boundary counted until a row refuted it, even if no row followed it.

**Fix.** As in a job, the jump counts once 16 rows follow it, or every other partition has come within the outlier threshold. For the latter, the search reads the last 1,024 offsets of each partition.
Demanding 16 rows in any case would have refused most successors over a sparse topic.

**Cost.** Over a sparse topic in watermark order, a successor may have to wait for the other partitions' next records. Only the partitions of one table are compared, and none with an idle timeout.

**Test.** `test_a_last_jump_passes_the_boundary_only_once_it_is_confirmed` in `test_successor_starts.py`.
