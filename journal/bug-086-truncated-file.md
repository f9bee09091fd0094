# Bug 86, file cases: no skip entry gets past a truncated file

Found by the tester of the connectors, at commit 256570b.

## How it showed

A truncated gzip or Avro file failed the job with the same error after its offsets were added to `scan.skip.records`. For the file `a;b.json`, the entry that an error suggested was refused.

## The cause

The decompressor and the Avro splitter threw before skips applied, at an offset that depended on the read size. The option was split at every `;`.

## The fix

The reader returns every complete record, so the offset depends only on the file. The rest is one record. If it is skipped, it goes to the audit trail and the file ends; otherwise the error names the entry.
A name has `\;` for `;`. A corrupt file still fails, because the damage has no certain offset; truncating it at the damage gives this case.

## The tests

`test_skip_entry_gets_past_a_truncated_gzip_file` and `test_suggested_skip_entry_gets_past_a_truncated_avro_file` in `tests/integration/file_sources/test_unusual_files.py`, which failed before the fix.
