# Bug 218: eight slow submissions block `/livez` and the whole API

Found by the tester of the control plane.

## How it showed

Eight jobs are submitted at once with `--from-savepoint`, and S3 is slow to return the savepoints. The leader does not
answer `/livez` within 15 s, although its control thread is idle. A liveness probe would restart it and so abort the
restores. With seven submissions it answers. 256570b and 897b4eb have the bug too.

## The promise

`/livez` is 200 while the control thread responds within 5 s (MO6).

## The cause

`HttpServer` (`src/server/http_server.cpp`) has eight workers for all requests, and `AskLeader`
(`src/server/api_server.cpp`) occupies one for up to 60 s while an admission copies its savepoint. The fix of
[bug 70](bug-070-slow-clients.md) covers only unauthenticated clients.

## The fix

POST requests have 16 workers of their own, so that they delay no probe or status request. That costs 16 idle threads. A stop still
waits if 16 submissions are slow at once.

## The test

`test_liveness_probe_is_answered_during_slow_restores` in `tests/integration/commands/test_operator_commands.py`.
Its first case is the control.
