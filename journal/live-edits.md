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

## Mistakes

- The first version asked each sink for its destination id to tell new sinks from written ones. Kafka sinks return none, so all were claimed with a checkpoint that
  the job had already passed, and the edit was refused if a checkpoint was published meanwhile. The tests with file sinks and the simulator passed; the main job's second edit showed it.
- That version also claimed all 40 sinks again between the attempts. Compiling, listing and claiming took 0.6 s on a loaded machine. Unchanged sinks now keep their claims.
- One lost request to a broker or the store refused the edit. The simulator reported no violation, but counting its refusals showed 215 such ones in 250 schedules. The edit now retries for 10 s.
