# Leads

Unconfirmed reports, as the tester of the leads tried them on commit 6cdd2df.

| Lead | What was tried and seen |
|---|---|
| A session's `window_start` as an upsert key | Bug 290. |
| `reconcile` after Flink's rows have expired | Bug 291. |
| `reconcile` after a sink has moved | A file sink was moved at a cutover and at a rollback, there also after `--publish`, and its files were archived. Nothing was published twice. |
| A time zone change moves the event time back | Bug 275, also with `TIMESTAMP(3) METADATA FROM 'timestamp'`. From UTC to America/New_York, 48 of 50 later records were late, and a window had 7 of 10 without a gap. To Europe/Paris, one window was split into 7 and 3. |
| An added key condition fails on a saved group | Bug 293. |
| Records expire before the first checkpoint | A job was killed before checkpoint 1, with four startup modes, each with and without an edit. All 8 resumes failed with the expired range and its skip entry. |
| An added `latest-offset` table loses its start; a forgotten `--from-savepoint` | These are the fixed bugs 146 and 145, whose tests pass. |
| Swapped fields in a ROW, or a changed NOT NULL | Refused without `--allow-changes` in a CSV key, a CSV value, and an Avro ROW or ARRAY of ROW. |
| A partition that awaits the schema registry becomes idle | In 7 runs with a hung or failing registry, in both orders, no record was late. An `idle` override came only after the partition's last record. |
| An unclosed CSV quote | Bug 297. |
| A read-only file sink | Bug 292. |
| Finished input files are read again after `chmod` | Confirmed: each of three later starts read all 204 MB, against 0.1 MB before, because `CheckFinishedPartition` does not save the new change time. That took about 0.1 s, and `docs/files.md` describes it. Tens of GB could exceed the recovery time of 10 s, which was not tried. |
| A truncated mapped zstd window | The node ends with SIGBUS, and the other node finishes with the right rows. The file has no name or descriptor, so it was truncated through `/proc`. A real read error was not injected; it would probably end the node too, where `docs/memory.md` says that only the job restarts. |
| Staged sink files remain | After 104 kills, S3 had no staged object. After 101 kills, directories had hidden temporary files of the last minute. An old one stayed while the job ran, and the next run removed it. |
| `ExpirationResolver::Advance` is quadratic | Six full interval joins of up to 8.8 million rows: dense, late, disordered, at 128 MiB, in batches of 512, and with one large advance. 16 times the rows took 10 to 19 times the CPU time. |
| Replaced worker threads cause a standby | Bug 294. Its first trial also showed bug 298. |
| Frames of over 2 GiB | Bug 295. |
| UNNEST of 10,000 elements | It is the open bug 73, and was not rerun. |
| Rows queue in a serial join behind a spilled aggregate | A window join without a key of 8 million rows took 127 MiB at a limit of 128 MiB. An interval join over an aggregate is a reference subtree and took 450 MiB, which is bug 89. |
| Nested `REGEXP_REPLACE` or `HEX` on a literal | 40 levels are planned within 1 GiB, and fail the job with the limit. `JSON_STRING` does not fail it: bug 299. |
| Quadratic loops over sinks | They belong to the open bug 95, and were not rerun. |
| SIGUSR1 to a node | Bug 300. |
| A JSON array occupies an API thread | Bug 296. |
| An interrupted upload locks a sink's key | It is the fixed bug 221, and was not rerun. |

Not tried: the growth of RSS over many restarts, the memory of pinned snapshots, an overloaded shard that stops all input, and the
unexplained stalls in `fault-checks.md`.
