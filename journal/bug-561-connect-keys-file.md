# Bug 561: a `.keys` file of a Kafka Connect archive becomes a row

Found by the tester of the leads.

**How it showed.** A tombstone's `TOPIC+0+OFFSET.keys.json` gave a row of its key.

**Cause.** The name pattern accepted any extension.

**Fix.** The reader opens no file of keys or headers. They stay in the partition's list of files, whose hash and indexes stored jobs hold.

**Cost.** None.

**Test.** `test_files_of_keys_and_headers_give_no_rows` in `tests/integration/file_sources/test_connect_archive.py`.
