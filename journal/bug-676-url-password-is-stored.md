# Bug 676: a cluster stores the password of a URL without `://`

**Found by** the tester of the connectors. `'url' = '${env:BILLING_URL}?password=literal'` was accepted, and `status --sql` printed it.

**Cause.** The parameters of a value were searched only if its text had `://`.

**Fix.** They are also searched in every option whose key ends with `url`. It costs nothing.

**Test.** `test_password_in_a_url_without_slashes_is_refused` in `tests/integration/security/test_connector_credentials.py`.
