# Bug 214: a delayed `savepoint create` destroys the savepoint of its repetition

Found by the tester of the control plane.

## How it showed

`savepoint create` of a job stalls on its first write to S3. The operator repeats the command, which succeeds, and
`inspect` verifies the savepoint. The job saves further checkpoints. The first command then continues, prints "Saved
checkpoint 13" and exits with 0. `inspect` now reports a missing part, so neither savepoint exists. The savepoint stays
intact if the first command is killed. 256570b and 897b4eb have the bug too.

## The promise

A savepoint that was reported as saved is a whole copy of the checkpoint (ED20, B2).

## The cause

`CreateSavepoint` (`src/checkpoint/savepoint.cpp`) checks that the destination is empty only when it starts. Objects
are named after their content, so both commands share keys. The slower one starts again with a later checkpoint, and
`DeleteUnreferencedCopies` deletes the keys of its first attempt, which the finished savepoint needs.
`WriteStoredMessage` then ignores that the object `savepoint` exists. By that code, two commands for different jobs
would also both report success, with only one job saved; that was not tried.

## The fix

The command writes the object `savepoint` first, reads it back, and fails if it is another command's. Only the command that won
deletes the copies of its earlier attempts, so a loser leaves unreferenced objects behind. A claim at the start was rejected: a killed
command would block its repetition.

## The test

`test_delayed_create_keeps_the_savepoint_of_its_repetition` in `tests/integration/commands/test_operator_commands.py`.
Its first case is the control.
