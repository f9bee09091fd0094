# Bug 566: a trust store did not replace the system's authorities

**Found by** the tester of stress and security: a server that only `/etc/ssl/certs` trusted got the signed request, despite `AWS_CA_BUNDLE` or the registry's trust store.

**Cause.** libcurl has a default for both `CURLOPT_CAINFO` and `CURLOPT_CAPATH`, and both callers replaced only the first. They now clear the second. From reading, the Kafka client and the API's client
load the system's authorities only if no store is configured.

**Cost.** A bundle that lacks the server's authority no longer works by accident.

**Tests.** The two tests of authorities in `tests/integration/security/test_untrusted_input.py`, which mount their own `/etc/ssl/certs`. Their `private` cases fail with 0.4.0.
