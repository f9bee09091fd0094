# Bug 574: PostgreSQL sessions are never closed, and one table takes them all

The stress tester filled a server with 96 idle sessions by 12 password rotations, and stopped one job for 27 s with a lock on another job's table. The tester of the
connectors saw one node's idle sessions keep another node from its user's connection limit. The pool never closed a session, and gave its 8 slots to whoever came first.

`SessionPool` closes a session after 3 s of idleness, or when it returns at an age of 20 s, so that a busy node frees its slots too. A table without a slot gets an additional one
once the oldest slot has been held for 1 s. The server's `idle_session_timeout` was not used: it needs PostgreSQL 14, and logs each session as FATAL.

Expiry alone failed two scripts. Quick rotations still held 56 sessions, so the pools of one user are now one, in which a session serves only its password. And a busy node reopened its sessions before the other
got one. So a session that opens in the last quarter of a connection limit is never kept idle, and a refused login is retried for 3.6 s, also with the node's own idle sessions.

The thread that closes sessions can start during admission, before `run` forks its nodes and blocks its signals. So it blocks all signals, and a fork waits for it.

The cost is a login at each checkpoint of a sink with sparse output, and a password that the server has dropped is noticed within 20 s. Tests: `test_idle_sessions_are_closed`, `test_nodes_share_a_small_connection_limit` and
`test_lock_on_one_table_stops_no_other_job`.
