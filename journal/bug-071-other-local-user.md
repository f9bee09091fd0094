# Bug 71: any local user can act as the node's user

**Found by** the tester of the control plane; the manual admitted it.

**How it showed.** Another user submitted a job to a node on loopback, and copied a file that only the node's user could read.

**Cause.** Without a token, neither port authenticated its peer.

**Fix.** Both ports ask the kernel who owns the peer's socket (`FindPeerUser`), and admit the node's user and root. Other users keep
the probes and the metrics, which a local Prometheus needs. They lose the status, because its errors can quote records.

The kernel reports user 0 for a socket that its process has closed, so a client could send a request, close, and pass for root.
Such a socket has no inode, and is refused.

**Considered.** A token created at the first start would have broken every `curl` command of the node's own user. `/proc/net/tcp`
costs time for every socket of the machine, and can skip entries while sockets change.

**Cost.** Operators of the packaged service need `sudo` or a token. A kernel without `tcp_diag` needs a token for several nodes
and for the API.

**Test.** The three tests of another user in `tests/integration/security/test_unauthenticated_clients.py`. They need root.
