# Bug 688: a file reader accepts an end before the listed size

**Found by** the tester of the connectors by reading, and then reproduced: a file that was truncated after the listing, as a rewrite in place does, ended the job with status 0 and part of its rows.

**Cause.** The reader checked the bytes that it had consumed, but took any end of the file for the real one. The size of the first listing cannot decide, since a user may delete a malformed record and resume.

**Fix.** Each attempt's listing stores the file's current size in its descriptor. A reader that meets an earlier end passes on the whole records, but no partial last line, and then fails the job.

**Cost.** A number for each file in the manifest. A file that is short at the very time of a listing cannot be told from a corrected one.

**Test.** `tests/integration/file_sources/test_shortened_file.py`.
