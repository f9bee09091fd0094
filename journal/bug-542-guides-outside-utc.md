# Bug 542: the guides lose rows outside UTC

**Found by** the tester of billing, who followed each guide with a job in New York.

| Guide | Cause | Fix |
|---|---|---|
| A lost store: 132 of 240 bids | It converted the marker's instant to a local time. In the first pass of a repeated hour, the windows before that local time have not fired. | `get_boundary` uses the lesser offset of the next two hours. An earlier boundary is always right, and needs an hour more of input. |
| A rollback: 10 of 15 windows | It compared a local boundary with a column of `status` that was in UTC without saying so. | `status`, `verify` and the progress line name UTC, and the guide converts the boundary. |
| A dispute: 1,975.07 for 6,297.80 | It limited every table to the period, the rates too. | The copy gets the period as `lockstep.window-end.after`, so the check of the lookback refuses such a start. |

**Not built.** Printing watermarks in the job's zone: the watermark of a TIMESTAMP without a zone must not be converted, and a local time in a repeated hour is ambiguous again.

**Cost.** Two column headings have changed.

**Tests.** `tests/integration/cutover/test_guides_in_time_zones.py` takes the first two commands from the pages, and runs them at both clock changes. The product already had the refusal
that the third test demands, so that test passes with 0.4.0; only the guide avoided it.
