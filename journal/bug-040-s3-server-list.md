# Bug 40: another list of S3 servers is accepted

Found by the tester of files and stores, at commit 256570b.

## How it showed

- A job on the servers A,B,C was started once with A,B,D. Its roll missed the pending files on C, and the next run deleted them: about 600 of 11,999 rows were lost.
- A sink on A was resumed with A,B. The last checkpoint's files were published again on B.
- One `verify` with A,B wrote positions into a store on A, which then opened with neither list.

## The cause

Each server recorded only "server i of n", on its first access of any kind. So an empty server could take any position, the data of a single server had no position to contradict, and a reader wrote.

## The fix

`ServerList` (`src/store/server_list.cpp`) records the list before the first write: the position and a random id on every server, and then the id again on the first server. From then on a server without
its records is refused. Before then, a server that has Lockstep's objects but no position is refused as a former single server. Reads record nothing. `run`, `node` and the commands that read a stored job
also refuse one server of a list as the whole store, as sinks did.

Recording "1 of 1" on a single server was rejected: existing stores lack it, so their objects must be recognized anyway.

## The cost

The first write of a process to a location takes two requests for each server, and needs all of them to answer. A read needs the first server and the one with the object. A list from 0.2.0 is recorded by the first
write of this release. That one command cannot tell an empty replacement from a server that 0.2.0 never accessed, since both hold nothing.

## The tests

`tests/integration/stores/test_s3_server_list.py`, whose three cases fail at 897b4eb, and `tests/store/sharded_store_test.cpp`.
