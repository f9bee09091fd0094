# Bug 677: an empty Kafka trust store selects the system's authorities

**Found by** the tester of the connectors. With an empty variable as `ssl.truststore.certificates`, a job wrote to a broker that only the system trusts.

**Cause.** An absent and an empty option gave the same empty text.

**Fix.** An empty value or location is refused, also when a secret's file is read again. A job that wants the system's authorities must omit the option.

**Test.** `test_empty_kafka_trust_store_is_refused` in `tests/integration/security/test_connector_credentials.py`.
