# Bug 469: `reference --store` gives versions records that the job never gave them

The bug is open. A finished version is replayed over all later input, and a query over a shared operator from that operator's start. A record that their expressions cannot process fails the command.

Running finished versions in their own pass with `skips_failing_results` was tried, and its test still failed. `verify` also ends that pass at a recorded position, which `reference` should copy.
A query over a shared operator needs a second start cut, from which the operators above the shared one receive rows.
