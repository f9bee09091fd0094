# Replacing a query without a gap

A replaced query lost its open windows: an edited daily CUMULATE was silent until midnight. A query over a deduplication or a join could not be added at all.

## Options

| Option | Verdict |
|---|---|
| Rebuild the new version's state in a second engine, and graft it into a checkpoint | Not built. The engine cannot stop at another engine's cut, and saved state has step numbers and timeline entries that are valid only in the engine that assigned them. |
| Replay through hidden copies of the tables, from the position history | Not built. It needs the recorded overrides for a part of one plan, which the engine replays only for a whole job. Returning to the shared tables afterwards needs the switch below anyway. |
| Keep the replaced query until its windows have fired | Chosen. It needs no retained input and no change of the engine, and its whole progress is in the checkpoint. The edit does not reach the open windows. |

A replay is still possible by hand: the new version reads new tables, and the switch divides the windows. Its watermark decisions are then its own.

The next step would be hidden tables for one more outgoing version, the new SQL over the windows that are open. It needs bounds on the window end beside those on the start.

## Decisions

| Question | Chosen | Why |
|---|---|---|
| Where the versions meet | At a window start | No row of a later window has been read, so the new version is complete without any history. |
| Changed windows | A boundary that no window spans | Each record then counts in exactly one version. Two different HOPs have none. |
| An added sink column | NULL from the outgoing version | A second encoder for one sink would mix two layouts in one file or table. A renamed column would get NULL in an invoice, so it leaves a gap instead. |
| The default for a stopped job | A gap, as released | After an upgrade or a failure, the earlier version's rows are often the reason for the edit. |
| Cancelling | The earlier SQL takes the outgoing state back | Only the output of an outgoing version is filtered, so its state is whole. |
| A shared deduplication or join | The new query takes the saved query's start | The start is part of every state key, and so decides the sharing. The repair of failed jobs already did that. |
| Verifying | Finished versions stay in the definition, outside the plan | Ordered by id, they keep their index when they finish, so a running `verify` is not disturbed. |

An operator stores only the columns that its query uses, so a query that needs another column cannot share it.

## Mistakes

- A sink's rows wait for its watermark only if one watermark fires them all, and that test rejected any two queries over several tables. So during a switch over a union, a partition got
  windows out of order. One of the simulator's first 400 schedules showed it. Queries over the same tables now count as one.
