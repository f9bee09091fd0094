# Bug 544: HOP emits a row's copies in the reverse of Flink's order

Found by the tester of SQL.

**How it showed.** A deduplication, Top-N, FIRST_VALUE, LAST_VALUE, LISTAGG, DOUBLE sum or further window over several windows of the HOP table function chose another copy than Flink.

**Cause.** Both engines listed a row's windows by ascending end. Flink's `SlidingWindowAssigner` starts at the newest; its `CumulativeWindowAssigner` ascends. The fuzzer
put only per-window operators above a table function, and those cannot see the order.

**Fix.** Both table functions reverse the copies of HOP. No state or fingerprint changes, so a stored query gets Flink's order for its later records. The fuzzer now also uses a
table function as a stream, below any operator.

**Cost.** One reversal of a few integers for each row; not measured.

**Test.** The cases `hop_copy_order_*` in `tests/cases` and `tests/updating_cases`.
