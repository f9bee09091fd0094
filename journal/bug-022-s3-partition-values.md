# Bug 22: one partition value blocked a sink on S3

**Found by** the tester of files and formats.

**Symptom.** A value with half a surrogate pair, or a key of over 1,024 bytes, was checkpointed and then failed every publication. With
U+FFFE or U+FFFF, a roll reported a lost file and `_SUCCESS` went to another directory.

**Cause.** An S3 key must be UTF-8 and at most 1,024 bytes, and only each directory name's length was checked. Listings were plain XML,
in which the server replaces the characters that XML cannot hold.

**Fix.** On S3, bytes that are not UTF-8 are escaped as `%XX`, like the reserved characters, so different values stay apart. The publisher
escapes too, so a checkpoint that is already blocked by such a value gets published. The encoder checks the escaped names and the whole key
before the checkpoint, also against `PATH_MAX` in a directory. Listings use `encoding-type=url`.

**Cost.** 96 bytes of a key are reserved for the file's name. Which directory Flink gives such a value on S3 was not measured. A checkpoint
of 0.2.0 with an overlong key stays blocked, and a roll that it logged with a replaced character needs a copy of the pending file under the logged key.

**Test.** `tests/integration/file_sinks/test_s3_partition_values.py`.
