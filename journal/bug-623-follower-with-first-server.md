# Bug 623: a follower with only the first of a sink's S3 servers repeats rows

Found by the tester of the connectors.

**How it showed.** With a directory store, such a follower published to the first server. After its kill, the recovery wrote its files to the second one too:
185 of 2,763 rows were repeated.

**Cause.** Only the leader's claim called `CheckStoreIsWhole`. A follower compared `_lockstep/id`, which is on the first server.

**Fix.** Each publisher makes that check before its first file, unless the job's S3 store has confirmed the node's list. The job fails with the node's shard,
and resumes once the node is corrected.

**Cost.** One listing for each publisher and attempt, with a directory store and a sink on S3.

**Test.** `test_a_follower_with_only_the_first_server_of_a_sink_fails_the_job` in `tests/integration/stores/test_s3_server_list.py`.
