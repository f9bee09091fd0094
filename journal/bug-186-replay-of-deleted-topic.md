# Bug 186: replays omit the records of a deleted topic that the job has read

Found by the tester of the sinks' fixes.

## How it showed

A table has `scan.skip.deleted-topics`, as for daily topics. The job reads a topic to its end, and the topic is then
deleted or recreated. `reconcile --publish` writes a session with 2 of its 4 records and prints `reconciled`.
`reference --store` exits with status 0 and writes none of the 2 rows of the job. `verify` calls both correct rows
unexpected instead of reporting lost input.

## Promise

The documented rollback counts each record once, and `reconcile` fails unless the omitted records are more than a gap
older than the sessions at the boundary (docs/changing-jobs.md). `reference --store` fails if the first records of the
job are gone (docs/migration.md).

## Cause

With that option, `HandleDeletedTopic` in `fetch_session.cpp` ends a partition instead of throwing `LostInputError`. A
replay opens the partition at its start, so it looks empty. `audit/replay_input.cpp` neither compares that end with the
position of the job nor lists the partition in `later_start_offsets`.

## Fix

`audit/replay_input.cpp` asks the brokers which of the topics that the job has read still exist. `reference --store` and
`verify` fail with lost input if their range has records of a deleted one. `reconcile` treats it as a partition that
starts where the job ended, so it proceeds if the recorded positions put all its records before the sessions.

## Cost

One metadata request for each topic of a table with that option, in each replay. `diff --store` still explains
differences without a deleted topic's records.

## Test

The two tests with the fixture `two_topic_directory` in `tests/integration/verification/test_incomplete_replay_input.py`. Their
first cases are the controls.
