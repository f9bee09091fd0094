# Bug 549: the sharded interval join reorders padded rows

Found by the native fuzzer (`--chains`, seed 91000484), and traced by the tester of the open reports.

**How it showed.** FIRST_VALUE above a LEFT interval join with event times around the start of 1970 differed from the reference and from Flink.

**Cause.** The padding of a row whose match the resolver decides passes through the resolver, and that of its neighbor does not. Their sort keys were equal, so the order of
emission decided, and a shard emits its final results before its messages. By the code, the rows that an arriving row evicts could tie in the same way as those of a timer.

**Fix.** The sort key of each padded row ends with its number among the shard's results, whichever path it takes. The number orders only the results of one step, so it is not stored.

**Cost.** 8 bytes in the sort key of a padded row, below an order-sensitive operator.

**Test.** The case `interval_join_padding_order`, and `test_padded_rows_keep_their_order_beside_those_of_the_resolver`. Sixteen random inputs with times of 2025 did not show the bug.
