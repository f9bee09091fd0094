# Bug 105: the status page said false things around failures

**Found by** the tester of the status page, in a browser.

`test_status_page_faults.py` tests rows 2 to 6, 8 and 9 with Chromium and real nodes, and `test_reported_status.py` the job name. `job_monitor_test.cpp` tests rows 1 and 7
on a virtual clock, since they are statements about time. Each test failed before.

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | A job that replayed at full speed was `stalled`. | The monitor kept only the greatest watermark of any attempt. | Below it, the status has the attempt's own watermark and last advance. A replay that ends at the old watermark continues the old stall. |
| 2 | The page was green for 10 s with a paused leader. | Only the timeout of 8 s marked the figures. | A refresh that takes 2 s marks them, and still waits. |
| 2 | A deposed leader showed its old state once. | Leases count ticks, and a paused node has none. | After a gap of 1 s between ticks, requests wait until a new append has succeeded. After 2 s the node answers that it knows no leader. |
| 3 | A source was blamed for a paused sink, with an advancing watermark and no unread input. | The figures were those of the read-ahead, and the page did not know of the pause. | `is_blocked` reports the pause. During it, buffered rows count as unread, and the watermark is that of the last cut. |
| 4 | One job's figures had another's name. | A failed refresh left the sections as they were. | Selecting a job hides them until its own figures arrive. |
| 5 | A second sign-in form gave no reason. | A browser keeps the token for one origin. | The form says so. |
| 6 | The page stayed on a dead leader. | It learned of a new leader only from its own node. | After 5 s it moves to a node whose icon loads. |
| 7 | `degraded` outlasted an outage by up to 30 s. | The poll of the end offsets backed off. | Transient failures keep the usual interval. |
| 8 | A job whose partitions were all idle was `running`. | Idle partitions hold no watermark, so the table had no entry. | It has one with `is_idle`, unless each of its stateful queries also reads an active table. |
| 9 | The names `.` and `..` broke the page. Ticks were rounded, and a label ended at `]`. | Browsers normalize paths; the legend's format; a regular expression. | New jobs cannot have those names. Ticks have their own format. |

## What did not work, or was rejected

- Idleness was first decided for each pipeline. In append order each table has its own, so one idle table of a union would have called a running job stalled.
- Passing the token to the next node in the URL would put it into the browser's history.
- Moving to another node without a probe would end on the browser's error page when the whole cluster is down.
- Confirming the term for every request would make the status depend on the store, which is when it is most needed.

## Costs and limits

- `LockstepWatermarkStalled` now also fires when all partitions are idle.
- After a pause of the leader, a probe waits for up to 2 s. The answers of `/livez` and `/readyz` do not change, and the Helm chart gives them 6 and 5 s.
- The content security policy permits `/icon.svg` of any host. The probe fails for a self-signed certificate that the browser has not accepted, and the links remain.
- Once the read-ahead is full, the generator's backlog is a lower bound, since it is estimated at each read.
