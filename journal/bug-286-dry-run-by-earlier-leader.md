# Bug 286: before an upgrade, `submit --dry-run` gives the verdict of the earlier release

Found by the tester of the promises under faults.

## How it showed

A cluster of 0.2.0 runs a job with `COALESCE(k, 'ALL')` under ROLLUP, whose plan this release changes. As the first upgrade step says,
the operator checks it with the new binary. `lockstep submit job.sql --dry-run` prints "No query with saved state would change" and exits
with 0. After the nodes are replaced, the job fails with "the store holds checkpoint 3 of another job", and the same dry run calls the
query edited. The log now has format version 2, so 0.2.0 cannot continue on that store. It showed in 3 of 3 runs. With a plain `k`, the
job continues. The check cannot reveal a query that the upgrade replaces either. 6cdd2df has the bug; it does not apply to 256570b.

## The promise

A dry run prints the same line per query as the change (ED6), and a job that follows the upgrade steps keeps working (ED1).

## The cause

`SubmitJob` (`src/cli/client_commands.cpp`) only posts the SQL to `/api/v1/dry-run`, so the old leader plans and compares it. The client
does not check the leader's version. It could call `PreviewAdmission` on the store itself, and refuse if it has only `--url`.

## The fix

The client first asks `/api/v1/node` for the cluster's release. If it is another, the client plans the job itself and compares it with the store's checkpoint. With
`--url` it has no store, and refuses. It costs one request for each dry run. The test fails at 6cdd2df. Its stand-in had the version at the wrong path.

## The test

`tests/integration/upgrades/test_dry_run_before_upgrade.py`, with a stand-in for the old leader's API.
