# Checkpoints that follow the windows

## Problem

Output is published at checkpoints, and a timer started those at an arbitrary phase of the windows. With an interval of 10 s, Vireo's
fixed windows waited 8 to 11 s in the median, although snapshot, store and transaction take about 0.1 s.

## Options

| Question | Option | Decision |
|---|---|---|
| Who detects the boundary | The leader, from the watermarks in its metrics | Not built: they are sampled, and say nothing about owed results. |
| | Node 0, from a flag in the epoch reports | **Chosen.** The leader still starts every checkpoint. |
| When the firing has ended | Short epochs until a report says so | Not built: several more epochs for each checkpoint. |
| | A node holds its report until it has finished the boundary's epoch | **Chosen.** A node otherwise reports just after the plan, so its flags are an epoch old. |
| The average interval | Admit a boundary within half an interval of the timer | Rejected on paper: at one phase, jitter would miss every second boundary. |
| | A token bucket of two intervals | **Chosen** |

The bucket's first version had no hysteresis. Once a recovery's checkpoints had emptied it, the timer took the token of each refused boundary, so it stayed
empty, and jitter refused up to 35 of 1,000 boundaries in the unit test. With hysteresis it still refused 7, so requested checkpoints now take no token.
