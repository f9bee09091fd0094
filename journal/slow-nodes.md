# Slow nodes

## Problem

Every epoch waits for every node, so one slow machine sets the pace of all. A hot key makes a healthy node look the same, and
moving its work would only move the hot key, again and again.

## Options

| Question | Options | Choice |
|---|---|---|
| How to tell a slow machine from a hot key | Busy time per row; CPU time per busy time; fixed work | Fixed work. Rows differ in cost, and CPU time hides a processor that is itself slow. |
| When to measure | Always; when one node is 1.7 times as busy as the rest | The latter. A measurement stops the workers for 300 ms. |
| What to move | A share in proportion to the speed; everything | Everything. A node at a tenth adds 2.5% to a cluster of five, but its delay to every epoch and checkpoint. Leaving also covers a slow leader. |
| When to return | After a time; when it measures fast again | When it measures fast with all threads. Under a CPU quota, a node with little work looks healthy. |

Only the chosen options were built. A node leaves below 30% of the others' speed and returns at 45%, and each relapse doubles the time for
which it must stay fast.

## Measurements

    python3 -m bench.run_fault_job DIRECTORY slow-follower slow-leader --nodes 3 --rate 400000 --fault-seconds 70 --period-seconds 110

The benchmark stops the process for 90 ms of every 100. One run of each version, on virtual machines with 8 AMD EPYC cores:

| Version | Measured speed | Seconds until the work moved (follower, leader) | Greatest commit delay |
|---|---|---|---|
| No detection | | never | 28.0 s (follower), when the fault ended after 70 s |
| Extra threads, and the process's CPU time | 16 to 30% | 42.8, 39.8 | 23.5, 18.3 s |
| On the worker threads, by elapsed time | 6 to 14% | 14.5, 13.3 | 15.7, 15.2 s |

The first measurement counted the process's other threads, which ran on spare cores. One result of 30% then cleared the suspect for 25 s.
With the last version each node moved once, and was back 23 to 25 s after its fault had ended. At 100,000 events per second a node that was slow for 18 s was not moved, and the
greatest commit delay was 12.1 s.

The simulator's cases never keep a worker busy. Its first slow-node schedule therefore moved nothing, and passed because it
accepted a job that had ended. A simulated process now has a stated load, and the schedule fails unless the node leaves.
It takes 25 to 27 s there, because the hot key just before has used up the suspicion.

## A slow network

One of 5 machines at 20 Mbit/s stopped commits for 37 s. Its pings waited behind its frames, so either end of a link timed out first, and
a healthy node was excluded. Once excluded, the slow node was idle, answered at once, and was readmitted.

| Question | Options | Choice |
|---|---|---|
| Which end of a delayed link is at fault | The one with more failed links; the one whose other links are delayed too | The latter. Pongs carry the peer's own delay, so a uniform overload blames nobody. It replaces the leader's rule for silent followers. |
| How to tell a slow network from a hot key | Throughput under load; a fixed payload | A round trip of 1 MiB, against one between two other members. Throughput would have to include Kafka's and the store's bytes. After a slow first round, the node pauses the input. |
| Who decides | The leader, as for a slow processor; the node | The node. It must also decide after its exclusion, before it asks to rejoin. |

The simulator failed 6 of the first 60 schedules. A leader that had resigned rejoined before its successor had a view, without a measurement.
And a follower of a stateless job has one link, whose delay it did not attribute to either end.

On separate machines at 200,000 events per second, once each:

| Node at 20 Mbit/s | Seconds until it had left | Until new rows | Back after the fault |
|---|---|---|---|
| Follower | 2.7 | 5.6 | 38 s |
| Leader | 2.7 | 7.5 | 18 s |

No other node was excluded. The payload took 22 to 81 ms between healthy nodes. The follower first went into standby because a broker seemed
unreachable; that ended after 20 s, and the measurement before its rejoin kept it out.

## Not covered

A slow disk. A network above 170 Mbit/s, or in a cluster of two nodes. A node between 30% and full speed. A cluster in which half of the nodes are slow.

## A congested leader elected itself again

In 5 of 1,200 `slow-network` schedules, a leader that had resigned for congestion started the next term, because its followers had not yet noticed the
resignation. It then excluded a healthy node, or restarted the job again. It now defers its candidacy for 4.5 s instead of 1.5 s, and the same 1,200 seeds pass.
