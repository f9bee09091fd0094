# Append order in the runtime

In watermark order a row's rank is its watermark, so a node knows both from its own partition. In append order the rank is
a step, and the watermark is a minimum over the whole cluster at the start of that step. This entry is about getting that
minimum to the rows, and about the parts of the definition that changed on the way. Only the chosen options were built.

## Watermarks

| Option | Result |
|---|---|
| One epoch for each step | Rejected: an hour of sparse backlog has 18,000 ticks, and each would cost a round trip of the tree. |
| Send every partition's changes to every operator | Rejected: traffic grows with partitions times nodes. |
| Reports list the node's minimum after each step, and parents merge the lists | Chosen: 32 bytes for each step that has a record, at most 32,768 steps in a merged report. |

Rows carry a step number that every node derives from the plan, and not the step. It also encodes the order between
tables, so the exchange and the operators compare one integer as before. The first version counted watermark changes only
on node 0, which emits them. The numbers then differed between nodes, and the fuzzer found a wrong late row.

## Isolation

| Option | Result |
|---|---|
| One cut for joined tables, and clock raises for a quiet one | Rejected: the raise moves its records into other steps, which a query on that table alone would see. |
| Read a table once for each set of tables | Rejected: it decodes twice, and overrides and checkpoints would need a scope. |
| Each table has its own order and watermarks, and a pass only delays it in the merge | Chosen. |

The price is that tables which meet in an operator still advance together. A quiet one holds the others for the maximum
append delay, as a quiet partition does, and an unreachable one holds them until it returns.

A table that is idle follows the other tables under its scan's nearest stateful operator only. An aggregate of the idle
table below a join therefore keeps its last window open. Flink would fire the join and later drop that window's rows, but
native operators rely on derived rows never being late.

## Changes to the definition

- Clocks are raised past the clocks that the table's *records* had, raised or not. With unraised clocks only, a step that
  holds nothing but records with old timestamps never ends. An idle transition counts as such a record, and so does the
  wall time at which a timestamp was ignored.
- A fetch confirms the past, not the present. Plans carry the table's clock at 12 ages, 200 ms apart, and a partition takes
  the one that fits the age of its confirmation. Assuming the greatest age would add up to 1 s of delay.
- A record's age counts from when the broker first showed its offset. Counting from when it was read would let an empty
  partition limit a backfill to one read-ahead buffer per second.
- A tick longer than 200 ms lengthens the delay by the difference. Otherwise each raise puts punctual records into a future
  tick, and the clock runs ahead of real time.
- In a backlog, a timestamp is compared with its successors only if it raises the clock by over 1 s, so dense input never
  waits for the next chunk.
- Timestamps are compared with the later of the reading node's wall clock and the median of up to 8 nodes. With the node's
  own clock alone, setting one follower back by 60 s for 15 s caused 43 overrides. The median alone would be too early on a node
  that receives a plan late, as after a pause.
- A partition whose timestamps always lag costs up to one override for each tick. Raising it further ahead would delay
  output, and shifting its timestamps needs another kind of override.

## Wrong guesses

- Replayed overrides seemed to replace every timing decision. A replay on an unbounded table then stopped one step early,
  because the raise that ends the last step affects no record and is never stored.
- A fifth order column seemed to concern only the exchange. Checkpoints use the same encoding, and the recorded
  savepoints failed to open.
- The outlier rule seemed to fit every bounded table. The real-time generator is bounded too, and its first row waited for
  16,384 successors. The rule now needs records that all exist already, so Kafka has no second reader.

## Backfill

3 million records, 6 ms apart, one broker, 2 threads, an idle timeout of 2 s, two runs each. The machine was overloaded
(load average above 100 on 32 cores), and progress was polled from metrics, so the times are good to about 1 s.

| Partitions | Seconds until all is read | CPU-seconds |
|---|---|---|
| 20 even | 3.2, 4.3 | 1.20, 1.12 |
| 1 hot, 3 medium, 16 sparse | 3.1, 3.2 | 0.59, 0.55 |
| The same and 1 empty | 3.1, 3.1 | 0.59, 0.53 |

The even topic costs more CPU, probably because its runs have fewer than two rows.
