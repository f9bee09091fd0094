# Editing a running job

Every edit needed `stop` and `submit`. That stopped all queries for two client commands, dropped the nodes' local copies of the state, and left the job
stopped if the edit was then refused.

## Design

An edit is a new attempt from a fresh checkpoint, with the manifest that `ComputeJobEdit` gives. So it has no rule of its own: without a drain it is the edit of a
killed job, and with one that of a stopped job.

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Changing the plan | A new attempt | Adding operators to a running engine. Queries share key tables, combiners and exchanges, so an added one changes the others' operators. |
| Where a pending edit lives | In the leader's memory. The log has either the old manifest or the new one. | A state `EDITING` in the log, which every new leader would have to finish or undo. A client that gets no answer repeats the command. |
| When to drain | Only if the held checkpoint refuses the edit | Always. A drain waits for every sink and rolls every file, so one slow sink would prevent all edits. |
| An edit that cannot run | It is refused before the hold: the leader lists the sources and claims the new sinks first. | Reverting after a failure. An unreachable new broker is no failure, and would stop all queries for as long as it lasts. |

## Measurements

`bench/run_live_edit.py` on five nodes with a checkpoint every second. The first edit adds a query and replaces two; the second removes the added one with its sink.

| Run | Pause without an edit | First edit | Second edit | Check |
|---|---|---|---|---|
| 200,000 events/s, load average over 90 on 32 cores | 2.76 s | 0.89 s | 0.51 s | Timed out |
| 40,000 events/s, likewise | 2.05 s | 2.88 s | 0.26 s | 58,048 rows equal the reference's |
| 700,000 events/s, load average up to 150 | 5.00 s | 1.55 s | 5.47 s | 853,611 rows equal one node's, and 76,817 rows of 13,630 keys the reference's |

Such runs cannot show the target of 1 s, since the job pauses longer without an edit. In the first, 0.1 to 0.35 s passed from each admission to the new attempt, and 1.1 to 1.5 s more to its first checkpoint.
Untried: compiling the plan on the nodes before the hold, and requesting that checkpoint without waiting for the first output.

## Mistakes

- The first version asked each sink for its destination id to tell new sinks from written ones. Kafka sinks return none, so all were claimed with a checkpoint that
  the job had already passed, and the edit was refused if a checkpoint was published meanwhile. The tests with file sinks and the simulator passed; the main job's second edit showed it.
- That version also claimed all 40 sinks again between the attempts. Compiling, listing and claiming took 0.6 s on a loaded machine. Unchanged sinks now keep their claims.
- One lost request to a broker or the store refused the edit. The simulator reported no violation, but counting its refusals showed 215 such ones in 250 schedules. The edit now retries for 10 s.
