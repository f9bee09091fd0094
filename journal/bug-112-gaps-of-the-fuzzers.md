# Bug 112: the fuzzers miss whole kinds of bug

**Found by** the tester who read the project's records. **Checked by** the reviewer of the changed tests.

Five of 16 [planted faults](differential-fuzzing.md#planted-faults) had escaped both short fuzzer runs. Each was planted again, alone, in today's code.

| Fault | Tests of `make test` that fail |
|---|---|
| The sharded interval join's timers do not update `expiration`. | The case `outliers_interval_join`, and `test_very_late_rows_match_as_in_the_reference` |
| Its restore loses `expiration`. | The new `test_restored_expiration_keeps_a_late_row_from_matching` |
| OVER retracts in time order. | The case `over_retraction_order` |
| A nested JSON string keeps its escapes. | The cases `nested_partial_access` and `unnest_forms` |
| Two negative decimals have a negative quotient. | The cases `expr_decimal_arithmetic` and `expr_numeric_operators` |

The second had been found only at seed 501 of the simulator's 1,000, and a seed's schedule changes with every new case. A recorded case cannot force a restore,
so the new test stops a Kafka job between a timer and the late row that depends on it.

The fuzzers were extended only for kinds of bug that testers had found: spilled shared operators and Avro sinks in the life-cycle fuzzer (0a774d3), and lengths,
NOT NULL values and mixed timestamps in the generator of jobs (acce0ff). The other gaps remain. The READMEs of `tools/fuzz`, `tools/lifecycle_fuzz` and
`tests/simulation` list them.
