# Bug 94: a checkpoint waits for seconds behind firing

Found by the tester of the known issues, at commit 256570b.

**How it showed.** While a million groups fired through a costly expression, a checkpoint took 4.4 s, or 33 epochs.

**Cause.** Flow control estimates a shard's queue from its rows. Epochs without rows cost nothing by that measure, so 32 are admitted,
and each runs a step of firing before the checkpoint's epoch.

**Failed attempt.** Adding the last step's time for each queued epoch to the estimate left 25 epochs, presumably because they start
before the first step has been measured.

**Fix.** While a checkpoint is unfinished, a shard passes its epochs without rows until three are left. Firing is resumable at any
step, so no row changes, and the checkpoint's own epoch still makes progress. The finder's script now measures 823 ms, or 5 epochs.

**Test.** `test_checkpoint_does_not_wait_for_many_epochs_of_firing` fails without the fix. It first bounded the rows of one part file,
which a slow disk also raises. It now counts the epochs with results that end between a checkpoint's cut and its snapshot, and requires 24 epochs
of firing in all, so that one long epoch does not pass.
