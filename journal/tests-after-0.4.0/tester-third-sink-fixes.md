# Third test of the fixes of sinks

Commits d8232673, 206c25bc, 953378a4, a4121e92, 66c8d54a and 2d9cd42e, on the unchanged binary with real Kafka and PostgreSQL.

## Finds

Each repeated, and passes its control. All five regressions come from d8232673.

| Bug | Severity | Regression | Summary |
|---|---|---|---|
| 725 | crash | by 650's fix | A GROUP BY with an 8 KB value and a `jdbc` sink takes about 1 GiB under a limit of 256 MiB, and 100 times the CPU. No kill by the kernel was provoked. |
| 726 | hang | by 669's fix | If a trigger locks its table, the nodes deadlock and the server cannot see it. It still hung after 400 s. |
| 727 | lost rows | by 675's fix | With a deferred constraint across rows, the errors advise skipping valid rows. Following them leaves the table empty. |
| 728 | lost rows | no, rest of 673 | An AFTER trigger sees the later rows of its COPY: 0 rows instead of 10, with status 0. The expected rows are from single INSERTs, not from Flink. |
| 729 | other | no, rest of 673 | With a PRIMARY KEY, parts are divided by key, so a foreign key to the same table fails at each resume. |
| 730 | other | by 650's fix | Beyond 8 MiB of changes, the server gets values from the middle of a checkpoint, and a CHECK fails the job. |
| 731 | other | by 650's fix | A topic that shares its operator with a `jdbc` query gets 100,000 messages instead of 5. |

725, 730 and 731 have one cause, the staging of every change.

## What held

| Test | Result |
|---|---|
| 3 nodes, from Kafka to Kafka and two tables with triggers; upgrade from a killed 0.4.0, 4 restarts, 8 pauses, 4 node kills | 45,900 rows once in each sink, and no stall |
| 3 brokers with a producer id expiry of 2 s; 3 broker pauses, 3 broker kills, 3 job kills | 43,944 rows once |
| Kafka 2.8.2 with ACLs that deny IdempotentWrite and the marker topic's AlterConfigs; 5 kills | 600 rows once |
| 4 updating queries through an upgrade and 2 kills | `verify` finds all equal |
| A file is corrected to a shorter one and resumed: plain and gzip, 1 and 3 nodes, also from 0.4.0 | 8 of 8 right, with `verify` |
| Edits and an upgrade of a killed CSV sink | 7 of 7 refused or accepted as documented |
| Success files through an upgrade, renames, new columns and hints | 6 of 6 |

## Changed tests

| Test | As strict? |
|---|---|
| `test_leader_without_broker.py`, large requests | **No.** The wait for the second row rose from 15 s to the default of 120 s. It would now pass the 70 s stall that bug 578 reported, and M26 promises 10 s. |
| `test_jdbc_sink_faults.py`, delayed commit | Nearly. The case with three held commits has lost the trigger that detects a row behind the marker. The case with the trigger holds two, which serial writing forces. |
| `test_jdbc_rule_on_several_nodes.py` | Yes. But its delay trigger alone makes the table serial, so the `rule` cases would pass if rules were not detected. |
| `test_moved_sink_with_skipped_row.py` | Yes. The control now expects a refusal of a move that used to work, which the journal admits. |
| `test_added_nested_sink.py`, `test_skipped_sink_rows.py`, `test_jdbc_revoked_catalogs.py`, `test_compacted_partial_commit.py` | Stricter. The remaining expected failures are new cases. |
| `test_jdbc_failover.py`, `test_jdbc_rejected_rows.py`, `test_removed_commit_policy.py`, `test_rejected_rows.py`, `test_untrusted_input.py`, `test_wrong_node_clock.py` | Yes. |

## Leads

- Two documented costs break jobs that 0.4.0 runs, each seen once. `100 / SUM(x)` into a `jdbc` sink fails on a sum that is 0 between checkpoints. A view over a foreign table with a `localtimestamp` column always fails its four reads, as would a remote table with steady writes.
- By the code, a hanging transaction on the marker partition makes the broker reject each idempotent intent of that producer.
- A table and a view over it are two destinations, so their writes are not serial with each other.
- The warning "the sink depends on the nodes' clocks" is out of date since bug 370's fix.
- Read but not run: nested sinks (662), moves with skipped rows (668), hidden catalogs (670), torn transactions (174), wrong clocks (370, 609), large packets (578), and 676, 677, 686, 690, 691 and 693.
