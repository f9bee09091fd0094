# Bug 264: after the upgrade, one run with a wrong S3 server locks out the right list

Found by the tester of the formats' and tools' fixes. It is a regression of 507e546e, the fix of bug 40. Commit 897b4eb does not have it.

## How it showed

A job of release 0.2.0 on the servers A,B,C is first resumed with A,B,D. That run fails, because a part is missing. From then on, `run` and
`verify` with A,B,C fail with "server 3 of 3 belongs to another list", and name no remedy. With commit 897b4eb, the run with A,B,C finishes,
and its output is verified.

## The promise

A job resumes once the cause of its failure is removed (CK10), and another list of servers is refused (docs/stores.md).

## The cause

`ServerList::RecordList` takes the empty server for one that 0.2.0 never accessed, and completes the list before the checkpoint is read.
`VerifyRecordedServer` then refuses C, which has the right position but no list id.

## A partial fix

The refusal of C now names a remedy: copy the objects of D to it, including the list id. The wrong list is still recorded.

Refusing an empty server in a store of 0.2.0 was written and withdrawn. By its source, 0.2.0 records a position only when it accesses that server, so
the right list of a job with few nodes would be refused. Accepting C without the copy would hide the sink files that were published to D.
A full fix must read the checkpoint's parts before it records the list.

## The fix

Before their first write, `run` and the nodes of a cluster look for servers without a position in a store that only 0.2.0 has written. If a job's manifest
refers to a part on such a server, the list is refused and nothing is recorded. A server that 0.2.0 never used holds no part, so the right list passes.

That alone failed the test, whose job has one node and so no part on the replaced server. A server without a position is therefore no longer recorded at the upgrade, for a store or a sink.
The first server marks its position as unused, and any empty server or the original one may take it until the first lasting write there. After such a write the copy
remains the right way back. It costs a few reads at each start with several servers.

## The test

`test_a_replaced_server_at_the_upgrade_does_not_prevent_a_resume` in `tests/integration/stores/test_s3_server_list.py`. It deletes the objects that
0.2.0 does not write, instead of running that release.
It fails at 6cdd2df.
