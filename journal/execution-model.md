# Execution model: epochs, stages and one task queue

## Problem

The starting design gives each thread its own partitions and key groups. Three facts about the main job argued against
that before any code existed:

- Its partitions are skewed 11 to 1, and the hot-key target puts 40% of the records in one partition. Decoding is about
  a quarter of the work, so a thread that owns that partition has 10% of all the work from decoding alone, on top of its
  12.5% share at 8 threads.
- With one shard per thread for every operator, each keyed input is hashed and copied once to split it, and each
  order-sensitive input is merged from one run per thread. On one node both are pure overhead.
- The simulator needs every wait to be an event. Threads that block on each other's queues would need fibers throughout.

## Options

| Option | For | Against |
|---|---|---|
| A thread per key-group range, queues between threads | No shared lock | The costs above. Static balance. |
| Bulk-synchronous epochs: all threads decode, then all exchange, then all process | Simple | Every phase waits for its slowest thread, and a burst of firing idles the rest. |
| Tasks over pipelined epochs (chosen) | Any thread decodes any chunk. One sort per epoch and node. Operators run beside each other, so most need one shard. | One mutex for scheduling. State moves between cores. |

Only the third was built. Vireo at scale 0.1 on one 8-core machine, first complete commit, CPU ns per event and wall
seconds: 607 and 9.7 on 1 thread, 690 and 3.4 on 4, 735 and 2.2 on 8. The scheduler's mutex does not appear in the
profile at 8 threads.

## Decisions within it

- **The watermark of every stream is the cut's.** A table's true watermark can be ahead of the cut when it shares a
  pipeline. Using it would fire some windows earlier, but a provisional watermark (below) could then move backwards.
- **Node 0 paces epochs, not each node.** The first sketch let a node wait for a full batch or a timer. A node with only
  sparse partitions then throttles a node with a backlog to one batch per timer period. Nodes now report at once, with a
  backlog flag.
- **The exact watermark sequence is a stream, and only on request.** Only the interval join and a few cascades need it.
  Deriving it from the next row's order key fails twice: an override is a step without a row, and a partition's last row
  causes two steps. So the source reports each change of a partition's watermark with the order key of its cause, and
  holds back a bounded partition's last row until it knows that it is the last.
- **Live outliers are accepted provisionally.** A live suspect often has no successors yet. Holding it until they come
  stalls the cut on every sparse partition. Accepting it for good loses rows if it is an outlier. Following the other
  partitions with overrides is safe, but creates overrides for ordinary input. So the watermark is raised, the rows
  after it stay unstamped, and the raise is taken back between two cuts if evidence arrives. A first version made it
  final only when the cut reached it, which would take one epoch for each of 256 partitions at start-up; it now becomes
  final once the cut is within the threshold.
- **An unsupported jump lets the cut follow only with a delay.** In the first version a provisional watermark released the
  cut at once. A test then lost a row: the refuting rows were at the broker, but another node fetched two later rows of
  its own partitions first. Holding the cut until a row follows would wait for records that may never come. So the cut may
  follow the others to where they were a second before the broker last confirmed that nothing follows the jump.
- **Instances that are firing are never merged.** Two shards can be at different windows when a checkpoint is taken.
  Teaching every operator a cursor per key group was the alternative. Restoring them as separate fragments costs nothing
  extra, since spilling needs fragments anyway.

## A fault that no design review would have found

The first run crashed at its first checkpoint. The engine and the cluster each had a class `OutputStager`, and the
linker kept one inline destructor for both. A scan found six more such pairs. `tests/integration/project/test_unique_names.py`
now refuses them.
