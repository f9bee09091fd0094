# Bug 613: a source with one S3 endpoint reads a part of a sink on several servers

Found by the tester of the connectors.

**How it showed.** A job read 6,000 to 10,000 of the 30,000 rows that another had written to three servers, and `verify` passed.

**Cause.** The listing dropped `_lockstep/server` as a hidden name, although that object says that the server has only a part of the location.

**Fix.** The listing fails the job if that object is at any depth below the path, or above a path that is named like a partition. The error says to copy the
files to one path. A listing above the path that the credentials deny is ignored, since they need to permit only the table's path.

The first fix also failed a source that excluded the divided directory, as the tester of the fixes saw in the code. Now a hidden directory is ignored, and so
is one whose name no match of the pattern can start with, by PCRE2's partial matching. Testing the listed objects would be wrong, since the selected ones may all
be on other servers. So a pattern that starts with `.*` excludes no directory.

**Cost.** One more listing for each directory of the form NAME=VALUE at the end of the path. A source still cannot read such a sink directly.

**Test.** `test_a_source_refuses_one_server_of_a_sink` in `tests/integration/stores/test_s3_server_list.py`, and
`test_path_may_contain_an_excluded_divided_sink` in `tests/integration/file_sources/test_s3_source.py`.
