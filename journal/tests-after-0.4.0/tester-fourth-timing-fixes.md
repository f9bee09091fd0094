# Fourth test of the fixes of timing

Commits 5adea1f3, 66ca5710, 25e22b96, 6f50d60c and acf24edb, on real Kafka, in about 12 minutes. Rows were judged by a live job without faults, or by counts that follow from the input.

## Finds

Each needs no fault, repeated, and passes under `--control`. All lose rows of a deduplication with a TTL, and were shown with `CreateTime`.

| Bug | Regression | What happens |
|---|---|---|
| 751 | Since 0.4.0: 6f306dc2, and 5adea1f3 after a kill | A job has seen its topic empty, and the timestamps lag by 10 minutes. The TTL clock stands still for that lag: 1 of 4 rows, where 0.4.0 has 4. |
| 753 | Of 5adea1f3; 0.4.0 fails too | A running job's topic receives history faster than real time. A gap after a live record gets no idleness: 1 of 4 rows, where a backfill has 4. |
| 752 | None; rest of 680 and 742 | In a backlog, a gap that ends with a burst gets no idleness once the buffer is full: 2 of 5 rows. |

## What held

- Backfills over 3 to 64 sparse or empty partitions, on one or two nodes, and with batches of 64: 12 of 12 jobs had the 5 expected rows and no late row. The binary before failed 4 of 4.
- Backlogs of 400,000 to 900,000 records beside a gap without a burst: 6 of 6 jobs.
- Two random comparisons of 23 queries with idle timeouts, 9 jobs under 60 kills, leaves, pauses, stops, restores, edits and upgrades: no stall, and equal late counts. 21 queries were equal in all; the other two are leads.
- A takeover of 30 ordinary jobs of 0.4.0, with and without TTLs and hints, 3 of them edited: none was refused or stalled. Their rows were not compared.
- A successor after 10 future-dated last records was refused. After 20 it was accepted, with the windows of a live job (1 run each).
- Both cases of the test of bug 698 still pass (1 run).

## Changed tests

| Test | Verdict |
|---|---|
| `test_old_first_timestamp` | Stricter: the mark of 653 is gone. |
| `test_backlog_idleness`, `test_successor_starts`, `connection_pool_test` | Only additions, one of which is expected to fail (741). The helpers' defaults are unchanged. |
| `test_idle_partitions` | It demands the same rows, but is expected to fail again (695, listed). Its `verify` is no longer reached; the new test beside it has one. |
| `recorded_savepoints` (84e20506) | Slightly less strict. The rows are checked as before, but any run that logs "Finished at" is repeated, also one that ignored a timely stop. That fails only if it happens every time. |
| `test_version_switches` (b8d4af03) | Less strict. The original timing may now fail, and the passing case waits for 2 checkpoints. The race is in the product (469, listed), not in the test. |
| `test_csv_skip_numbering` (b8d4af03) | As strict: the same assertions on ten times the input. Only the setup starts anew. |

## Leads

- Bug 750 persists: the deduplication by event time differed in 7 of the 9 jobs, by up to 7 missing and 4 extra rows of 279 to 401.
- The file join had none of 335 rows after both upgrades from 0.4.0, as in the third test. Its file has a TTL of 25 s.
- By reading: an empty time that was recorded while two topics were empty stays above a lagging topic's later clock, which may reach 740. A TTL topic with old timestamps lowers another's empty time, which may reach 741.
- Not run: 25e22b96 beyond reading, transactions, rejected writes, wrong node clocks, and an outage that only a stopped job's listings have seen.
