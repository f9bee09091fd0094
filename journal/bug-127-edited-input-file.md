# Bug 127: an edit of equal length in an input file goes unnoticed

Found in the review of the documented limits, at commit 256570b.

## How it showed

A job was stopped, a digit of a consumed record was changed, and the resume succeeded, with output that matches neither version of the file as a whole. Records that were appended to a finished file and then
skipped were in neither the audit's counts nor its records.

## The cause

The resume token hashed only the first 256 bytes, the 256 bytes before the chunk, and 48 bytes of each record in the chunk. No pipeline reads a finished file again, so nothing reported its skipped records.

## The fix

The token has a CRC-64 of all content before the chunk, and the change time of the inode from before that content was read. If the time differs on resume, the content is read again. The modification time was
rejected for this, because `cp -p` and `rsync` restore it. Each record's check value now depends on all bytes of that record and of the chunk's earlier ones. The leader records skipped appended ranges in the manifest,
from which `audit` lists and counts them.

## What no fix can remove

A checkpoint of 0.2.0 has no checksum, so an edit before the first resume with this release cannot be found. A check value has 16 bits, so an edit of only the last consumed record is missed once in 65,536 times.
An edit during a run is found by the next resume; without one, the output is that of the file as it was read.

## The cost

Every input byte is hashed twice, and a token has 32 more bytes. A resume reads the consumed part of each file whose inode has changed or that is another node's copy, and once that of each unfinished file of 0.2.0.

## The tests

`test_an_edit_of_equal_length_in_a_file_fails_the_resume` and `test_a_skipped_appended_record_is_in_the_audit_trail` in `tests/integration/job_changes/test_source_changes.py` failed before the fix.
`RefusesAnEditOfEqualLengthOnlyBeforeTheCheckpoint` in `tests/formats/file_source_test.cpp` edits each record in turn.
