# Bug 80: a node that no peer can reach wins an election, and leads alone for good

Found by the tester of the control plane.

## How it showed

One of four nodes advertised an address on which it did not listen. After the leader's machine was lost, that node started
the next term. 45 s later it was the only member, and three healthy nodes could not join.

## The cause

Any node that reaches the store may start a term, and a leader counts as alive while it appends. Nodes that cannot reach it
had no way to tell it, or each other.

## The fix

A node whose pings the leader has not answered for 5 s writes its address under `unjoined/`, and pings the other nodes that
it finds there (`UnjoinedGroup`). A pong says whether its sender cannot reach that term's leader either. If the node and those
that confirm this outnumber the leader's view, it starts a term, which fences the leader as any new term does. Such a node
also defers its candidacy by 1.5 s when the leader fails, so it seldom wins in the first place.

Two simpler rules were rejected. If any node that cannot reach the leader deposed it, the faulty node would depose the healthy
leader without end. If the keys were only counted, two isolated nodes, or the keys of dead ones, would do the same.

A tie changes nothing: of two nodes that cannot reach each other, neither knows which is at fault. The jobs run on the leader, and the other
node logs a warning. The fix costs no request while all nodes can join.

## The test

`test_healthy_nodes_replace_a_leader_that_they_cannot_reach` in `tests/integration/cluster/test_cluster_progress.py`. It fails at commit 897b4eb.
