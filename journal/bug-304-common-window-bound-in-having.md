# Bug 304: A window bound that all operands of an OR in HAVING share gives other rows

Found by the Flink fuzzer (seeds 9100000028, 9100000055, 9100002018 and 9100002953).

With `HAVING (window_end < t AND a) OR (window_end < t AND b)`, LISTAGG and ARRAY_AGG in HOP or CUMULATE had another order, and a filtered SESSION other bounds.

Flink moves the common term out of the OR and below the aggregate, which then no longer assigns its own windows. The filter pushdown now does so too, but only where `DependsOnSlicing`
holds, so that other queries keep their plans. Cost: the affected queries have another plan.

The case `having_common_window_bound` fails without the fix.
