# Bug 591: a trial lacks its predecessor's unpublished overrides

**Found by** the tester of the leads, after a design review had predicted it.

**How it showed.** The store refused the predecessor's writes below `overrides/` while a trial started. `verify` rejected the trial's correct rows.

**Cause.** Overrides are staged like output. A trial discards its predecessor's staged output, and the import listed only the published overrides.

**Fix.** A copy of a checkpoint reads its overrides as `verify` does, including the staged ones (`ScanOverrideSegments`), from the manifest before the edit.

**Cost.** The copy reads the indexes of the pending parts once more.

**Test.** `test_a_trial_has_the_overrides_that_its_predecessor_has_not_published`.
