# Bug 261: no skip entry matches a file whose name starts with a space

Found by the tester of the formats' and tools' fixes. It is a remaining case of bug 86. Commits 256570b and 897b4eb have it too.

## How it showed

The name of a file with a malformed record, or of a truncated file, starts with a space. With the entry that the error suggests,
the job fails with the same error. A space inside the name does no harm.

## The promise

The error names the option that gets past the cause, and with it the job resumes (IN1, IN2).

## The cause

`RecordSkips::Parse` removes the whitespace before each name, and has no escape for it.

## The fix

An entry has a backslash before the leading whitespace of a name, and the error suggests that form. A name that starts with backslashes and
then whitespace needs one more backslash too.

## The test

`test_the_suggested_skip_entry_matches_a_name_with_a_space` in `tests/integration/file_sources/test_file_input_edge_cases.py`.
