# Checking append order against Flink

Watermark order dropped up to 5.6 times as many records as live Flink. [append-order.md](append-order.md) describes the runtime
of its replacement. This entry compares the two orders, and records what the checkers found.

## Late records against live Flink

`python3 -m tools.live_lateness --seeds N`, about 118,000 compared records per scenario. **The machine was overloaded** (load average
150 to 190 on 32 cores), and the broker acknowledged records up to 3.9 s after their timestamps. So these runs measure the cost of
records that become readable late, and not the punctual case. Seeds from 501 on ran later, with less load.

Each cell is the records dropped that both Flink jobs keep / the records kept that both drop.

| Scenario | Seed | Flink jobs drop | They disagree on | Append order | Killed every 25 s | Backlog | Watermark order |
|---|---|---|---|---|---|---|---|
| Stragglers | 401 | 959, 978 | 25 | 67 / 1 | 68 / 1 | 73 / 1 | 121 / 0 |
|  | 402 | 926, 942 | 24 | 58 / 0 | 59 / 0 | 59 / 0 | 107 / 0 |
|  | 403 | 970, 976 | 22 | 40 / 3 | 41 / 2 | 83 / 0 | 115 / 0 |
|  | 304, 10 s transactions | 461, 464 | 3 | 539 / 0 | 539 / 0 | 539 / 0 | 576 / 0 |
|  | 405, broker restart | 776, 803 | 29 | 53 / 1 | 238 / 1 | 254 / 1 | 285 / 0 |
| Sparse partitions | 401 | 469, 485 | 18 | 10 / 14 | 10 / 14 | 10 / 14 | 560 / 0 |
|  | 402 | 534, 546 | 18 | 3 / 22 | 3 / 22 | 3 / 24 | 539 / 0 |
|  | 403 | 432, 451 | 29 | 6 / 16 | 6 / 16 | 6 / 19 | 598 / 0 |
|  | 304, 10 s transactions | 374, 421 | 71 | 133 / 24 | 133 / 24 | 133 / 24 | 674 / 0 |
|  | 405, broker restart | 416, 458 | 54 | 9 / 31 | 63 / 27 | 63 / 29 | 660 / 0 |
| Wrong device clocks | 401 | 903, 913 | 14 | 56 / 3 | 57 / 2 | 59 / 3 | 18533 / 0 |
|  | 402 | 874, 886 | 12 | 63 / 1 | 74 / 1 | 75 / 1 | 18550 / 0 |
|  | 403 | 919, 920 | 21 | 38 / 2 | 39 / 2 | 80 / 5 | 18531 / 0 |
|  | 304, 10 s transactions | 724, 785 | 567 | 495 / 5 | 495 / 5 | 495 / 5 | 18161 / 0 |
|  | 405, broker restart | 757, 778 | 33 | 114 / 0 | 217 / 0 | 225 / 0 | 18500 / 0 |
| Wrong producer clocks | 401 | 3253, 3356 | 131 | 305 / 87 | 309 / 52 | 71 / 2323 | 3966 / 0 |
|  | 402 | 3199, 3344 | 147 | 241 / 22 | 309 / 10 | 62 / 2313 | 3857 / 0 |
|  | 403 | 3456, 3566 | 168 | 152 / 18 | 179 / 12 | 62 / 2484 | 3645 / 0 |
|  | 304, 10 s transactions | 511, 468 | 103 | 2709 / 0 | 2183 / 0 | 1593 / 16 | 6656 / 0 |
|  | 405, broker restart | 2533, 2682 | 149 | 326 / 3 | 1093 / 15 | 259 / 1751 | 4678 / 0 |

- The target is that the first number stays within the Flink jobs' disagreement. Sparse partitions met it on all three seeds, and
  wrong producer clocks on one. Stragglers and wrong device clocks **missed** it, with 0.03 to 0.06% of the input.
- Append order dropped fewer of the records that Flink keeps than watermark order in every run. Unbounded input in
  watermark order has no outlier rule, hence its 18,500 records with wrong device clocks.
- With 10 s transactions and correct producer clocks, the live, killed and backlog jobs had equal counts, but up to twice Flink's.
- A backlog cannot know when a record of a fast producer arrived, takes it early, and keeps about 2,300 that Flink drops.
- `lockstep verify` passed for each job on which it finished, with 5,000 to 8,400 overrides in append order.
- CPU for 600,000 records: 6.9 to 7.1 s in append order, and 6.1 to 6.3 s in watermark order, which emits 5% fewer rows.

With seed 501 the broker acknowledged every record within 0.4 s, and all four scenarios met the target:

| Scenario | Seed | Flink jobs drop | They disagree on | Append order | Killed every 25 s | Backlog | Watermark order |
|---|---|---|---|---|---|---|---|
| Stragglers | 501 | 1071, 1067 | 16 | 2 / 8 | 2 / 8 | 2 / 8 | 15 / 0 |
| Sparse partitions | 501 | 484, 497 | 13 | 0 / 0 | 0 / 0 | 0 / 0 | 592 / 0 |
| Wrong device clocks | 501 | 992, 1000 | 16 | 3 / 1 | 3 / 1 | 3 / 1 | 18614 / 0 |
| Wrong producer clocks | 501 | 3949, 4032 | 99 | 4 / 25 | 4 / 25 | 2 / 2914 | 3208 / 0 |

Seeds 502 and 503 had about 88,000 records (`--seconds 120`), acknowledged within 1.0 and 0.8 s. Three of their eight results
narrowly missed the target. The killed jobs had the same counts as the others.

| Scenario | Flink jobs disagree on | Append order | Backlog | Watermark order |
|---|---|---|---|---|
| Stragglers | 5; 2 | **10** / 2; 3 / 1 | 10 / 2; 3 / 1 | 27 / 0; 12 / 0 |
| Sparse partitions | 13; 2 | 0 / 1; 0 / 1 | 0 / 1; 0 / 1 | 417 / 0; 396 / 0 |
| Wrong device clocks | 6; 9 | 8 / 1; 5 / 3 | 8 / 1; 5 / 3 | 13699 / 0; 13802 / 0 |
| Wrong producer clocks | 29; 52 | **40** / 8; **58** / 24 | 25 / 2193; 10 / 2149 | 2494 / 0; 2460 / 0 |

Seed 611 had about 69,000 compared records (`--seconds 100`), at a load average of 50 to 100. All its jobs passed `verify`.

| Variant, greatest latency | Stragglers | Sparse partitions | Wrong device clocks | Wrong producer clocks |
|---|---|---|---|---|
| Punctual, 1.3 s: the Flink jobs disagree on | 4 | 3 | 6 | 79 |
| Append order, also with kills | 3 / 2 | 0 / 2 | 3 / 3 | 8 / 4 |
| As a backlog | 3 / 2 | 0 / 2 | 3 / 3 | 11 / 1727 |
| Watermark order | 10 / 0 | 360 / 0 | 10587 / 0 | 1909 / 0 |
| 10 s transactions, 4.8 s: append order | 188 / 0 | 68 / 20 | 168 / 0 | 901 / 0 |
| Broker outage, 15.4 s: append order | 56 / 0 | 16 / 22 | 54 / 2 | 425 / 0 |

| 400,000 records, a checkpoint each second | Median delay of a window | CPU-seconds | Peak RSS |
|---|---|---|---|
| Append order | 1.25 s | 7.1 | 68 MB |
| Watermark order | 0.99 s | 6.6 | 72 MB |

On an idle 32-core AMD EPYC, with about 116,000 compared records, all 12 punctual results met the target:

| Run | Scenario | Both Flink jobs drop | They disagree on | Append order | Killed | Backlog | Watermark order |
|---|---|---|---|---|---|---|---|
| 8101 | Stragglers | 1051 | 6 | 3 / 0 | 3 / 0 | 3 / 0 | 23 / 0 |
|  | Sparse partitions | 430 | 14 | 0 / 2 | 0 / 2 | 0 / 2 | 570 / 0 |
|  | Wrong device clocks | 957 | 11 | 2 / 1 | 2 / 1 | 2 / 1 | 17879 / 0 |
|  | Wrong producer clocks | 3959 | 58 | 7 / 36 | 7 / 36 | 18 / 3009 | 3083 / 0 |
| 8102 | Stragglers | 1050 | 15 | 0 / 4 | 0 / 4 | 0 / 4 | 9 / 0 |
|  | Sparse partitions | 489 | 13 | 0 / 2 | 0 / 2 | 0 / 2 | 570 / 0 |
|  | Wrong device clocks | 1053 | 14 | 1 / 0 | 1 / 0 | 1 / 0 | 17732 / 0 |
|  | Wrong producer clocks | 4018 | 54 | 4 / 45 | 5 / 45 | 18 / 3052 | 3084 / 0 |
| 8103 | Stragglers | 1031 | 11 | 1 / 5 | 1 / 5 | 1 / 5 | 16 / 0 |
|  | Sparse partitions | 609 | 11 | 0 / 2 | 0 / 2 | 0 / 2 | 462 / 0 |
|  | Wrong device clocks | 1015 | 9 | 1 / 2 | 1 / 2 | 1 / 2 | 18053 / 0 |
|  | Wrong producer clocks | 3950 | 55 | 14 / 48 | 14 / 48 | 4 / 2913 | 3185 / 0 |
| 8101, transactions | Stragglers | 747 | 36 | 267 / 2 | 267 / 2 | 267 / 2 | 293 / 0 |
|  | Sparse partitions | 290 | 143 | 119 / 20 | 119 / 20 | 119 / 20 | 580 / 0 |
|  | Wrong device clocks | 704 | 538 | 232 / 2 | 232 / 2 | 232 / 2 | 17701 / 0 |
|  | Wrong producer clocks | 1834 | 176 | 1830 / 39 | 1830 / 39 | 259 / 1175 | 5041 / 0 |
| 8101, outage | Stragglers | 961 | 7 | 7 / 3 | 7 / 3 | 80 / 3 | 114 / 0 |
|  | Sparse partitions | 425 | 11 | 11 / 2 | 11 / 2 | 23 / 3 | 570 / 0 |
|  | Wrong device clocks | 885 | 6 | 68 / 3 | 68 / 3 | 68 / 3 | 18028 / 0 |
|  | Wrong producer clocks | 3538 | 63 | 458 / 35 | 458 / 35 | 84 / 2655 | 3482 / 0 |

There append order took 13.4 CPU-seconds and 72 MB with a median delay of 1.01 s, and watermark order 11.7, 74 MB and 0.88 s.

The producer was a fault of its own. librdkafka sends one partition per request, and a broker serves a connection's requests in
turn. On this machine one idempotent connection caused a clock raise every few seconds in each partition. Removing idempotence, to
allow more requests in flight, let the queue grow to 65 s. Each partition index now has its own connection.

## The Flink oracle

| Option | Result |
|---|---|
| Emit each split's watermark at the end of a step | Rejected: the minimum would rise once per split, which Flink's timer never does. |
| Call the method that Flink's timer calls | Chosen. Minimum, idleness and the maximum of a wholly idle table are then Flink's code. |

Flink creates the splits' watermark generators before the reader asks for their outputs. The first version bound its state at
that request, so idleness and outliers had no effect, and 6 of 45 jobs differed. After the fix, none of 1,268 did.

A wholly idle table beside another one is not fuzzed against Flink, because Lockstep deliberately differs there. The recorded case
`append_order_overrides` covers a union.

## What the native fuzzer found

| Fault | Found after |
|---|---|
| An empty partition's infinite watermark became the table's when all others were idle. | 41 jobs |
| Only the first node counted watermark changes in its step numbers. The simulator found it too, in 1 of 400 schedules. | 151 jobs |
| The combiner held late rows past a skipped hour of local time, so HOP windows that end in it fired twice. | 1,587 jobs |
| Sessions that end in a skipped hour counted as fired 1 ms early. | 669 jobs |

## Tools that assumed the strictest schedule

- `diff` searched only for late records that Flink kept. In append order Flink also drops records that Lockstep keeps. A record is
  now a candidate if it is behind its own partition's watermark, which bounds every schedule without idleness.
- `verify` read input beyond the checkpoint, because more input only added rows. In append order such a record can have an old
  timestamp and no override yet, so `verify` now places it after the cut.
- After a store of version 0.1.0 continued in append order, `verify` differed in the last digit of one average. A saved position
  can follow the row of the last record, whose timestamp moved the reference's clock but not the runtime's.
