# Bug 283: no skip entry matches some file names

Found by the tester of upgrades and connectors. It is the rest of bug 261. Commits 256570b and 6cdd2df have it.

**How it showed.** A file with a malformed record has a name that is not UTF-8, or that contains a line feed or `${env:NAME}`. With the
entry that the error suggests, the SQL is refused or the job fails again. Sixteen other names with whitespace, quotes, backslashes, colons
and semicolons work.

**Promise.** The error names the option that gets past the cause, and with it the job resumes (IN1, IN2).

**Cause.** `DescribeSkipRemedy` and `RecordSkips::Parse` have no escape for these. SQL text must be UTF-8, the entry's pattern matches no
line feed, and option values are expanded.

**Fix.** In an entry, `//` and two hexadecimal digits stand for a byte, and the error suggests that for these three cases. A backslash escape would have changed the
meaning of existing entries, while no path below a table has two slashes in a row.

**Test.** `test_the_suggested_skip_entry_matches_an_unusual_name` in `tests/integration/file_sources/test_file_input_edge_cases.py`.
It fails at 6cdd2df.
