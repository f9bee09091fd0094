# Bug 70: eight slow connections block the API and all probes

**Found by** the tester of the control plane.

**How it showed.** Eight connections without the token sent a header line every 2 s. Every `/livez` probe timed out.

**Cause.** Each connection occupied one of eight threads from its handshake on, with a timeout for each read but none for the whole.

**Fix.** `HttpServer` keeps the library's parser and routes, and replaces its connections. One thread accepts, performs handshakes,
reads headers under one deadline of 10 s, and writes responses, all asynchronously. A worker gets a request only with its headers in
memory, and can wait for further bytes only once the request is authenticated.

**Considered.** A deadline alone lets a client renew its eight connections. A thread for each connection moves the limit to
threads. Boost.Beast has these bounds, but would have replaced the routes and error replies too.

**Cost.** The class uses the library's protected `process_request`, whose signature changes in later versions of cpp-httplib.

**Test.** `test_slow_clients_block_no_request` and `test_headers_have_one_deadline` in `tests/integration/security/test_unauthenticated_clients.py`.
