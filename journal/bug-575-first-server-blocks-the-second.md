# Bug 575: a hung or full first server keeps a sink from the second

The testers of the connectors and of the leads listed a paused server, and one without a free connection, before the writable one. No row arrived. libpq tries the next host after
a timeout only in its blocking connect, and never after a refused login.

`OpenSession` now gives libpq one server at a time, with 10 s for each, and starts at the one that has last accepted a session. Tests: `test_silent_first_server_is_passed_over` and
`test_first_server_without_a_free_connection_is_passed_over`.
