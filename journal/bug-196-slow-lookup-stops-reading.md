# Bug 196: while a metadata lookup takes over 3 s, a Kafka source reads nothing

Found by the tester of the input's fixes. Release 256570b did not have it.

## How it showed

A proxy delays each response of the only broker by 3.1 s, far below the request timeout. The job reads no record in the
45 s of the test, and logs no warning. With a delay of 2 s it reads the record, and so does release 256570b with 3.1 s.

## The promise

Broker failures only delay a job (KS2). Here every request succeeds, and the job makes no progress for as long as the
broker stays slow.

## The cause

The fix of bug 7 lets a reader fetch until `kLeaderLifetime`, 3 s, after the start of the last successful lookup
(`AssignLeader` in `src/connectors/kafka/source/fetch_session.cpp`). The result of a slower lookup has expired when it
arrives, so `CanFetch` is never true. A lookup needs two responses, so in a cluster of two brokers one slow broker should
stop the other's partitions too, which was not run.

## The fix

The 3 s now count from the end of the lookup, plus its duration up to 3 s, so that the result lasts until the next slow
lookup ends. A node that is cut off still stops within 6 s of its last response, below the controller's 9 s. No result is
used more than 15 s after its lookup began, which bounds a pause of the process during a lookup.

Rejected: fetching without a valid lookup and only withholding confirmations. A quiet partition on the fast one of two
brokers would never become idle. The cost is that a deposed leader is read for up to 3 s longer after a slow lookup.

## The test

`test_slow_broker_only_delays_a_job` in `tests/integration/watermarks/test_source_outages.py`.
