# Bug 550: an empty bounded table with an `idle` override holds the watermark

Found by the native fuzzer (`--idle-tables`, seed 83021688), and traced by the tester of the open reports.

**How it showed.** With a written file of overrides, `run` kept a late row that the reference and Flink drop.

**Cause.** A `StepSummary` without an active partition counted as idle until the table's last step, which the override had moved. It did not tell "every partition is idle" from
"every partition is left out".

**Fix.** The summary has `is_left_out`, which holds if it does on every node, and then gives +infinity. Ending an empty partition at once was rejected: beside a partition with
rows, its override does postpone the table's end, in the reference and in the oracle.

**Cost.** None; the flag takes a byte of the padding.

**Test.** The case `empty_idle_table_holds_watermark`.
