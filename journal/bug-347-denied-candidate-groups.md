# Bug 347: Without access to the candidate groups, a successor repeats records

Found by the second tester of the fixes to the tools and the Kafka connector. It is a regression of the fix of bug 324; 6cdd2df does not have it, and 256570b was not run.

**Symptom.** The ACLs permit `GROUP` and `GROUP.lockstep`, which used to suffice. Job B continues job A without naming it, and warns that its commit was denied. Job C
repeats B's records and exits with 0. With access to all groups, C is refused until it names its predecessor.

**Promise.** The next job that starts at `group-offsets` must name one of the two as its predecessor (`docs/kafka.md`). That page lists the wider permission.

**Cause.** `FetchOffsetsIfPermitted` treats a denied candidate list as an empty one.

**Fix.** A candidate whose commit to its own groups is denied lists itself in the metadata of the owner's group, as before the fix of bug 324. A job is refused if it names a
predecessor that the group does not list and whose own group it may not describe. Refusing whenever the list is denied was rejected: B and C see the same offsets, so that would refuse both.

**Cost.** Without the wider permission, a trial can still undo a concurrent commit of its job (bug 324), and owns the topic of a table that only it reads. Both remain under bug 324; the latter has a test that is expected to fail.
In that case, a successor that names the owner is refused, and one that sets `any` skips the records of that topic.

**Test.** `test_a_successor_repeats_no_record_without_access_to_the_candidate_groups` in `tests/integration/consumer_groups/test_consumer_group_successors.py`. It failed before the fix.
