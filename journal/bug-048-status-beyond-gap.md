# Bug 48: a stopped job's status was complete beyond a gap

**Found by** the tester of the control plane.

**Symptom.** At a stop, `complete_watermark` jumped 12 s ahead of the sink's marker, over five windows that were never written.

**Cause.** Without an attempt, the status took the least watermark of the table's queries. It ignored gaps, and other tables of the destination.

**Fix.** `GetDrainedWatermark` uses the same two functions as the marker's writer. It costs nothing.

**Test.** `tests/integration/monitoring/test_stopped_job_status.py`.
