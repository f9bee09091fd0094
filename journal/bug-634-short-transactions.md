# Bug 634: a transaction of at most 1 s takes effect at another time after a crash

Found by the tester of the timing fixes. It is the remainder of bug 507.

## How it showed

With `scan.order.max-append-delay` = 200 ms and a commit every 0.7 s, a killed job differed from a live one in 773 of 1,223 rows. With the default delay it needed a commit after 0.8 to 1 s.

## Cause

The Kafka source reported a marker only after the option's default, not the table's value. And a live job can end a record's step one tick before the delay has passed, whereas the marker counted only after it.
In between, the node's timing moved the record in a live job, and nothing did in a backlog.

## Fix

`GetMaxPunctualDelayMs` is the longest delay that never costs a live record its step. The source and the buffer both use the marker beyond it. The timing schedules now draw transactions just above that limit, and a delay of 200 ms.

## Cost and limit

Each such transaction costs a `raise_clock` override. A marker more than an hour after its records is still disregarded; the tester read that, and nobody has run it.

## Tests

`test_short_transactions.py` and `simulation_timing`.
