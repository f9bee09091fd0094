# Bug 98, gzip case: a valid file of many members fails

Found by the tester of files, at commit 256570b.

## How it showed

A `.gz` file whose members have a name and a comment, or a header CRC, failed with "corrupt gzip data". `gzip --test` accepts it.

## The cause

`isal_inflate` of ISA-L 2.30 does not resume such a header correctly if it spans two input buffers.

## The fix

zlib reads each header, and ISA-L the compressed data and the trailer. A decompressor has about 7 KB more.

## The tests

`test_gzip_members_have_a_name_and_a_comment` in `tests/integration/file_sources/test_unusual_files.py` failed before the fix. `GzipTest` in `tests/formats/file_source_test.cpp` tries every input size.
