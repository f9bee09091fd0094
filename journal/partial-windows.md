# Edits while a window fires

A checkpoint does not wait for firing, so it can publish some rows of a window and keep the others as state. Removing or replacing the query
there left the window with only some of its keys. In `test_edits_while_firing.py`, every test that existed then failed on `b50ee8b`.

| Option | Result |
|---|---|
| Publish a query's output only at checkpoints where it is not firing | Not built. Sessions fire all the time, and sinks, markers and ancestry all count whole checkpoints. |
| Let the new job finish the old query's windows | Impossible for `run`, which does not store its SQL. |
| **A stop pauses the input and takes checkpoints until none has due results; after a kill, the change is refused** | Built. |

The refusal compares the query's watermark with those of the shards that have due work. Both were already stored, so it also protects
checkpoints of the release. It can refuse too much: due work may be only a timer to check, or belong to another table.

A refusal alone would trap a job whose query fails on its input, since that job can neither stop nor change. So a failed job resumes with
its input paused until the windows are complete. If it fails again before that, the change is accepted and says that they remain
incomplete. The first version still read ahead during the pause, so an undecodable record could cause that second failure.
