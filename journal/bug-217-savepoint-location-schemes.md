# Bug 217: `--from-savepoint` refuses locations that `savepoint create` accepts

Found by the tester of the control plane.

## How it showed

`savepoint create` and `inspect` accept `s3a://bucket/prefix` and `file:///path`. `run --from-savepoint` with the same
text exits with status 2: "the location '/current/directory/s3a://bucket/prefix' has an unknown scheme". `s3://` works.
256570b and 897b4eb have the bug too.

## The promise

`s3a://` and `s3p://` are spellings of `s3://` (`docs/stores.md`), and a savepoint can be restored (ED21).

## The cause

`JobArguments::CreateSpec` (`src/cli/cluster_options.cpp`) makes every location absolute that does not start with
`s3://`.

## The fix

`ParseDirectoryLocation` decides what is a path, for `OpenObjectStore` and for the option.

## The test

`test_savepoint_is_restored_from_the_location_that_created_it` in `tests/integration/commands/test_operator_commands.py`.
Its first case is the control.
