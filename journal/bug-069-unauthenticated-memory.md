# Bug 69: clients without the token exhaust a node's memory

**Found by** the tester of the control plane.

**How it showed.** 40 MB of header lines raised a node's memory from 33 to 773 MiB. 5,000 idle connections to the node port took 365 MB.

**Cause.** cpp-httplib reads headers without a limit, before any handler can check the token. The node port allocated TLS buffers
for every connection, and kept them for 60 s.

**Fix.** `HttpServer` ([bug 70](bug-070-slow-clients.md)) reads at most 32 KiB of headers. `ConnectionLimiter` bounds the
unauthenticated connections of each port. It closes the oldest connection of the address that has the most, so a flood from one
address displaces only that address's connections. Two more ways in were closed: a POST to a probe's path had its body read without
the token, and a `Range` header could repeat a page file many times in one response.

**Considered.** Allocating the TLS buffers at the first byte is defeated by sending one byte. Pausing `accept` at the limit would
queue probes behind the flood.

**Cost.** With a token, more than 256 nodes on one address that connect to a node at the same instant lose links, and retry.

**Test.** `test_headers_are_limited` and `test_idle_connections_take_bounded_memory_and_keep_nobody_out` in
`tests/integration/security/test_unauthenticated_clients.py`.
