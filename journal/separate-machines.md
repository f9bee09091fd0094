# Scaling on separate machines

## Questions

Each cluster was started for one question that processes on one machine had left open.

1. Four nodes on one machine keep 90% of their workers busy on a backlog (`flow-control.md`). Does that hold on 4 machines, whose packets take time and cost CPU? The release was 52% busy there.
2. On 4 machines a cut's round trip took 34 ms, in which nothing was read; on one machine it takes under 1 ms. Which of reading further ahead, larger epochs and a ring without a grid lifts 16 machines to 20 million events per second?
3. With larger epochs, 16 machines waited for the ring, whose every hop took 25 to 60 ms. Does a connection of its own remove that, and what is the rate of a whole, checked run?
4. On 48 machines of 4 cores, does the direct exchange beat the grid, and what limits it? Bytes are nearly free on one machine, and 32 cores cannot produce the rate that saturates the ring.
5. Do 24 machines of 4 cores follow 20 million events per second from real brokers? With its brokers and producers, that needs far more than 32 cores.
6. That run was limited by one node with 1.4 times the input, and its output could not be checked. Do 24 machines follow 20 million if the partitions are placed by their rates?
7. Do 90 one-core nodes follow the rate for each machine that the target on 1,000 needs, through pauses, packet loss and the loss of power? Neither of the last two can be caused on the development machine.
