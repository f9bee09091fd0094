# Bug 569: a Parquet file with an encrypted column crashes every node

Found by the tester of crashes and limits.

**How it showed.** A job read the unencrypted column of a file with a plaintext footer. Each node that opened the file ended with SIGSEGV, until the cluster
and its other jobs were gone. 6 of 3,981 files with up to three damaged footer bytes did the same.

**Cause.** The footer's checksum came from `FileMetaData::SerializeToString`. If the footer names an encryption algorithm, Arrow signs it with a null encryptor.
A damaged byte can set that field too.

**Fix.** Such a footer is checksummed as it is stored. Other footers keep Arrow's serialization, because resume tokens and skip entries hold its checksum.
Reading an encrypted column fails the job with the column's name; the flat reader had opened its pages without that check. A row group whose row count differs
from a flat column's value count is an error too, where it lost rows. That the job took the cluster with it is [a second bug](bug-569-crash-loop.md).

**Cost.** None.

**Test.** `tests/parquet/damaged_file_test.cpp` reads 4,000 seeded mutations of files with all types, several encodings and codecs, and an encrypted column. It
compiles the plugin's sources in, so it also runs under the sanitizers, which refuse `RTLD_DEEPBIND`. Arrow's own libraries are not instrumented.
`LOCKSTEP_FUZZ_SEED_COUNT` extends it: 300,000 mutations gave no crash, and a longer run under the sanitizers found one signed overflow, for a timestamp near the
least 64-bit value. Also `test_encrypted_column_fails_the_job_unless_it_is_unused` in `tests/integration/formats/test_parquet_source.py`.
