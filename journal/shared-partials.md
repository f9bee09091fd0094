# Sending a partial once

A combiner level sent each partial once for each query that it feeds. Vireo has 18 such queries by bidder and 5 by item, and its partials for each event grew
from 0.6 on 3 nodes to 4.0 on 100.

| Option | Outcome |
|---|---|
| One final operator with one table for all queries of a key | Not built. It changes the stored state of every query, and an edit would have to divide a table. |
| Send one wide partial, and give it to each query on the owner | Not built. It saves the codec, but each query would still look up the partial of every node. |
| The same, with a second combiner on the owner | Chosen. The final operators and their state are unchanged, and each looks up a key once for each slice, whatever the node count. |

A keyed operator is divided and spilled through its snapshot, and a combiner has none. So the exchange ends in a forwarding operator without state, and the owner's combiner is a
local operator behind it. The final operators then need no exchange (`has_input_on_owner`), which also keeps the number of exchanges on the longest path unchanged.

The first version sent partials that are behind the watermark directly to each query. That kept an exchange for every final operator and added one to each path. They now take
the shared exchange too. The source still reports them as late, because only it knows their offsets.

## Measurements

Vireo from the live generator, with 10 s checkpoints and discarded, unchecked output. Each pair ran at the same time, once, as processes on one overloaded machine.

| Nodes, events per second | Exchanged bytes for each event | CPU-s per million events, with the generator |
|---|---|---|
| 3, 400,000 | 59.9 to 58.2 | 0.79 to 0.78 |
| 30, 400,000 | 186 to 163 | 2.78 to 2.80 |
| 36, 1,440,000 | 174 to 154 | 1.74 to 1.71 |

The bytes fall by 12%, and the CPU time does not change measurably. Wrong guess: that partials explain why CPU per event grows with the cluster. In the profile of 36 nodes,
TCP and its wake-ups take 19%, the generator about 17%, the codec and hashing 9%, and all lookups 6%. Higher rates and shorter checkpoint intervals were not measured.
