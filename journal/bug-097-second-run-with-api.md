# Bug 97: a second `run --api` ends both processes

Found by the tester of the control plane.

**How it showed.** The same `run --api HOST:PORT` was started twice. The first process was fenced, and the second could not listen. Both exited with 3.

**Cause.** `run` took over the store before it bound the port.

**Fix.** `run` binds the port once, and loads the API's certificate, before the takeover. A port in use is refused with status 2, and the
first process continues. Retrying the bind after the takeover was rejected: if an unrelated program has the port, it still ends the running job.
The cost is that a run with a fixed port must be stopped before its successor starts.

**Test.** `test_second_run_with_the_same_api_port_leaves_one_running` in `tests/integration/monitoring/test_reported_status.py`. It fails at commit 897b4eb.
