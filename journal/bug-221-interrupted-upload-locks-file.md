# Bug 221: a node that stops during an upload to MinIO delays its sink by over 30 s

Found by the tester of the promises. Commits 256570b and 897b4eb have it.

**How it showed.** One of three nodes got SIGSTOP after it had sent the headers of a sink file of 240 KB. It was excluded and checkpoints
continued, but the sink's completeness marker stood still for between 30 and 35 s, in both runs. With the same pause during the upload of a
checkpoint part, the marker advanced within 5 s.

**Promise.** After any single failure of a node, commits resume within 10 s (`docs/promises.md`).

**Cause.** MinIO evidently locks the key of a conditional PUT until its body has arrived or the connection has been silent for 30 s. The successor
must create the same key, so its PUT waits, and the later files of that node queue behind it. `fault-checks.md` describes this lock for log
entries. Its remedy in `s3_client.cpp` covers only bodies of up to 64 KiB. Amazon S3 was not tried.

**Fix.** A part file's body now goes to a staged object ([bug 24](bug-024-archived-files.md)), and a pending file's name has a checksum. All writers of
either key have the same content, so `ObjectStore::CreateOrReplace` uploads it without a condition, for which MinIO takes no lock until the body is there.

**Test.** `tests/integration/file_sinks/test_interrupted_upload.py`, which now pauses the node at the staged upload too. It fails with 897b4eb, and with
the staged upload still conditional.
