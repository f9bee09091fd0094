# Bug 691: relative certificate paths start at the node's directory

**Found by** the tester of the connectors. A submitted job with `sslrootcert=ca.pem`, or with such a trust store of a schema registry, retried without end.

**Cause.** Both paths went to libpq and libcurl without the job's working directory.

**Fix.** `sslrootcert`, `sslcert`, `sslkey` and the registry's two stores start there, as Kafka's do. A cluster job that relied on the nodes' directory needs an absolute path.

**Test.** `test_root_certificate_starts_at_the_directory_of_the_job` and `test_the_trust_store_of_a_registry_starts_at_the_directory_of_the_job` in `tests/integration/security`.
