# Rotating secrets, and deleting jobs

## Problem

Changing a Kafka password left three jobs failed. A refused login was a permanent error, and `${env:NAME}` cannot change while a process runs.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When is a file read again? | Watch it and restart the attempt; or read it for each connection | For each connection. That is rare, needs no thread, and leaves working connections alone. |
| Which options are reloaded? | The password alone; or all of the connector's | The connector parses its options again (`CreateSecretReloader`) and takes only the credentials. A password is often part of a JAAS text or a URL. |
| What is a refused login? | A `JobError` that the coordinator retries; or a `TransientError` that it makes final for a new job | The second. The first was the first plan, but 14 handlers in the Kafka connector catch `JobError`, and some take it for a lasting fact such as a missing permission. As a `TransientError` it follows the tested paths of an outage. |

The cost is that a resumed job with a mistyped password retries instead of failing.

The tests change a SCRAM password on a real broker with sessions of 2 s, a client certificate and a PostgreSQL password. None reloads a schema registry's credential or an OAuth client's.

## Deleting a job

The first plan deleted every object with the job's id. But a restored savepoint keeps that id, and its import repeats the keys of the overrides, the audit trail and the parts of attempt 0.
A leader that pauses during the deletion could then remove them from the restored job. So the deletion covers only keys with an id of the log below the next one, which are never used again.
A crash during it leaves unused objects, which no later leader removes.
