# Bug 460: an added key condition mixed up the sessions of two queries

The simulator's first 500 schedules with edits gave one session from 1970. Release 0.3.0 has the fault too.

Session queries with one filter share one record for each key. Its restore assumed that they had shared it in the snapshot too, "because their ids cover their filters".
That stopped being true when edits began to keep a state under a new fingerprint. A query that gained another's key condition joined that one's record, and both got the
bounds and the common accumulators of whichever was restored last.

| Option | Verdict |
|---|---|
| Merge the two states in the restore | A key can be shared in one and separate in the other, and later blocks replace earlier ones, so no block can decide it. |
| Compare the member id with the one that the fingerprint gives | A time zone that is changed and changed back restores the id, after the states have diverged. |
| Record that a state was adopted, and never share it | Chosen. Such a query folds its rows by itself, as with any other filter. |

The restore now asserts the assumption. My first guess was a log of spilled rows with the earlier columns; the edits in both failing schedules would have refused one.
