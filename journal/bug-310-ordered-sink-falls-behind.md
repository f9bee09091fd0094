# Bug 310: an ordered upsert sink falls behind on many nodes, however few rows it has

Found by the tester of the promises under faults.

## How it showed

In a fault run with 18 nodes, two stops exited with 3 after about 30 s, and a third had not ended after 120 s. The job had a CUMULATE query into an
`upsert-kafka` sink with the key `(window_start, k)`. That query was then run alone and without a fault: 18 nodes, three brokers, a checkpoint
and 200 rows each second, on an overloaded machine.

| Run | Lag of the sink's marker after 40 s | Duration of the stop |
|---|---|---|
| 665ede5a | 28 s, and rising | 47 s |
| 6cdd2df | 27 s, and rising | 41 s |
| 665ede5a, with `window_end` in the key | 2 s | 0.7 s |
| 256570b, which has bug 113 | 1 s | 0.5 s |

The failed stops were not reproduced with this query alone.

## The promise

A stop ends in 30 s (CL5).
A job that ran with an earlier release keeps working (ED1). By the code, input pauses once 64 checkpoints are unpublished, so the job's other queries are delayed too.

## The cause

It is the cost of the fix of bug 113. `OutputPublisher` gives all shards of an ordered sink to one node and one queue, so each checkpoint takes one
Kafka transaction for each node in sequence, of about 120 ms here. The sink falls behind once that sum exceeds the checkpoint interval. Each attempt also
takes over all shards in sequence. Only checkpoints need an order: within one, a key has one shard, so its shards could commit concurrently.

## The fix

The shards of one checkpoint are published concurrently, up to the 12 MiB that one publication may hold. That takes a thread for each shard. Larger shards are
still published in sequence, since their transfer outweighs the round trips.

## The test

The fix went with its cause when [writers came to own partitions](bug-404-output-disorder.md): small output is one transaction on any number of nodes, which
`test_kafka_writers.py` checks. The earlier test held one shard's commit until another's arrived. Its first version measured the lag, which depends on the machine's load.
