# Bug 347: Without access to the candidate groups, a successor repeats records

Found by the second tester of the fixes to the tools and the Kafka connector. It is a regression of the fix of bug 324; 6cdd2df does not have it, and 256570b was not run.

**Symptom.** The ACLs permit `GROUP` and `GROUP.lockstep`, which used to suffice. Job B continues job A without naming it, and warns that its commit was denied. Job C
repeats B's records and exits with 0. With access to all groups, C is refused until it names its predecessor.

**Promise.** The next job that starts at `group-offsets` must name one of the two as its predecessor (`docs/kafka.md`). That page lists the wider permission.

**Cause.** `FetchOffsetsIfPermitted` treats a denied candidate list as an empty one.

**Test.** `test_a_successor_repeats_no_record_without_access_to_the_candidate_groups` in `tests/integration/test_consumer_group_successors.py`.
