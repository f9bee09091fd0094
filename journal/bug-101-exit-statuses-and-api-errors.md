# Bug 101: exit statuses, API errors and JSON logs differed from the manual

**Found by** the tester of the control plane. The tests are in `test_reported_status.py`, and each failed before.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a token, a stalled leader made a client exit with 3 and blame the token. | Every failed TLS handshake counted as permanent. | It is permanent only if OpenSSL has recorded a certificate or protocol error. Otherwise nothing was sent, so any request is repeated. | `test_client_repeats_an_interrupted_tls_handshake` |
| Status 404, 413 and a failed dry run had no body. | Only `PlanError` was caught, and the library's own errors were left empty. | An exception handler and an error handler for the whole server. | `test_every_api_error_has_a_body` |
| A JSON log had plain lines after an edit. | The report of changes went directly to the standard error. | It is one log message. | `test_json_log_has_the_report_of_a_change` |
| `stop` of a `run --api` waited 10 s and exited with 3. | The run exited before the client's next poll. | The run serves the last state until the client acknowledges it. | `test_stop_of_a_run_exits_with_0` |

Reading only the first error of OpenSSL's queue failed in both directions: a timeout counted as a rejection, and a certificate with another key type did not.

## Options for the stop

| Option | Objection |
|---|---|
| Read the last state from the store. | A client with `--url` has no store. |
| Answer the stop only when the job has ended. | The documented request returns at once, and a stop may take 10 minutes. |
| Exit after the first read of the last state. | A monitoring script could take that read from the client. |
| Always exit after a fixed delay. | `stop` followed by `run` would find the port in use. |

**Cost.** A run that another HTTP client stops exits 5 s later, unless that client acknowledges too. A stop by a signal has no delay.
