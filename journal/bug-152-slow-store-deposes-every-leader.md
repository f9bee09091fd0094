# Bug 152: nothing commits while each store request takes over about 1.1 s

Found by the tester of the core.

## How it showed

A proxy delays every S3 request of a cluster of three nodes, and all requests succeed. With a delay of 1.2 or 1.3 s, a
leader logs "giving up leadership: the store does not complete its writes" every 8 s. No attempt starts, and nothing is
committed until the delay ends. No row is lost.

| Delay of each request | First commit after the leader is killed, one run each |
|---|---|
| 0.2 s | 2.6 s |
| 0.4 s | 6.1 s |
| 0.7 s | 14.8 s |
| 1.2 s and 1.3 s | None in 28 s and in 60 s, even without a kill |

## The promise

Timeouts affect only how long a recovery takes (`docs/operations.md`, Failures), and a slow or throttling S3 server only
delays output (ST5). Here the store is up, and the job makes no progress at all.

## The cause

`AppendEntry` (`src/checkpoint/cluster_log.cpp`) makes two requests in sequence. `LogWriter::IsStalled` allows both
together the fixed `kStoreTimeoutTicks` of 2.25 s, and `Leader::HandleTick` then ends the term. The timeout does not grow
when one leader after another reaches it, so each gives up at its first append. The lease timeout of 2 s and the
followers' `StoreProbe` are fixed too.

## The fix

Each log entry has `append_delay_ms`, the duration of recent appends, or 0 below 750 ms. A candidate estimates it from its last
poll, and a leader from its last append; followers get it with pongs. The lease, the leader's own timeout and `StoreProbe` all
grow by twice that delay. The value about doubles at most, and halves at most, from one entry to the next, so one request that
spans an outage does not leave a long lease behind. No timeout affects safety, which rests on conditional creates.

When the store slows down suddenly, the first leader still gives up, because the fault may be its own. While the store is
slow, a dead leader is replaced later. With a fast store, 500 simulated failures took a median of 3.7 s and at most 4.7 s, both
before and after the change.

## The test

`tests/integration/stores/test_slow_store.py`.
It fails at commit 897b4eb.
