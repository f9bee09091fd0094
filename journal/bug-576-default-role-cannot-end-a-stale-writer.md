# Bug 576: a paused writer blocks the sink if the user has a default role

The tester of the connectors gave the user `SET role`, and paused a node before its COMMIT. Its successor wrote nothing. `LockUnit` looked for sessions of `current_user`, which is the role,
and the role has no right to end the user's sessions. It now looks for `session_user`, under `SET LOCAL ROLE NONE` in a savepoint.

Test: `test_stale_writer_with_a_default_role_is_ended`.
