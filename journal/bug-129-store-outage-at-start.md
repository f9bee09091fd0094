# Bug 129: `run` and `node` exit if S3 is down when they start

Found by the tester of the connectors.

**How it showed.** Both commands exited with 3 after about 4 s: `PUT .../probe/... failed 8 times`.

**Cause.** The checks of the store and the takeover precede the node, whose loops retry. They had only the S3 client's retries.

**Fix.** They are repeated after each transient error of the store, with a warning. The check of atomic creates is repeated as a whole, since a
repeated create cannot tell its own object from a rival's. Denied access, a missing bucket and a wrong clock still end the process.
The cost is that a wrong endpoint now makes the process wait instead of exiting.

**Tests.** The two named `..._outlasts_an_outage_of_s3_at_its_start` in `tests/integration/monitoring/test_reported_status.py`. Both fail at commit 897b4eb.
