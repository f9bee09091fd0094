# Bug 128: a sink stayed on a deposed broker, or failed because of a stale one

**Found by** the tester of the connectors' leads.

**Symptom.** A sink published nothing for as long as the first bootstrap broker lacked the controller. Behind a load balancer,
jobs failed with "topic does not exist".

**Cause.** Leaders, coordinators and topics were looked up at one broker, for as long as it answered.

**Fix.** The sink uses the lookups of [bug 7](bug-007-deposed-partition-leader.md). Requests for any broker, such as
FindCoordinator, first look the brokers up, and go to one that none of the others omits.

**Cost.** One more lookup before each such request. A request that is already with the deposed broker still takes
`request.timeout.ms`: the tester's script published 31 s after the change of leader. That loses and repeats nothing, and the promise of
recovery within 10 s [excludes a failing broker](../docs/promises.md). A lower `properties.request.timeout.ms` shortens the wait.

**Tests.** `test_sink_writes_to_the_current_leaders` in `test_kafka_stale_metadata.py`.

**A remainder, found by a run of all reproductions.** The script still showed the bug in 3 of 4 runs. The two logs that were kept have the writes to the
marker topic timing out. One request's 30 s outlast the 10 s of `RetryKafkaOperation`, so the retry that looks up the leader never ran, and the next takeover
used the cached leader again. `MarkerLog::ReadFromStart`, with which every takeover begins, now looks it up on each repeated call. The output topic
and the coordinator already were. `test_deposed_marker_leader.py` chooses the leader, so it does not depend on Kafka's assignment.
