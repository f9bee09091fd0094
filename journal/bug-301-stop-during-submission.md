# Bug 301: a stop is ignored while the job's submission is being persisted

Found by the tester of the promises under faults.

## How it showed

Four HTTP clients stopped and submitted two jobs at once. Eleven of about 320 stops with status 200 returned the state `running`, and had
no effect. That also happens to a client that first waits until the job document says `running`. If it then polls for `stopped`, as
documented, it waits forever. `lockstep stop` is not affected, because it repeats the request. A stop after the submission's response
always takes effect. The test fails with 256570b and 6cdd2df too.

## The promise

A stop leads to the state `stopped` (MO2).

## The cause

`Leader::SubmitJob` (`src/cluster/leader.cpp`) puts the admitted record into the entry before it is durable, so the status already reports it.
Until the append ends, the name is in `admitting_names_`, and `Leader::StopJob` skips the stop but still confirms it. The window is one append
to the log, and so grows with the store's latency.

## The test

`tests/integration/cluster/test_stop_during_submission.py`.

## The fix

Such a stop waits until the submission is durable, and then takes the usual path. That costs it one more append.
