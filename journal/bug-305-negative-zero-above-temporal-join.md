# Bug 305: -0.0 becomes 0.0 above a temporal join whose ON reads the column

Found by the Flink fuzzer (seed 9100000463).

With `ON ... AND r.x < 10 WHERE r.x = 0`, Flink outputs -0.0 and Lockstep gave 0.0. Flink derives no constant for a column that another kind of condition reads. `PropagateZeros` knew that
only for the conjuncts of one filter. It now counts those of an INNER temporal join too, so -0.0 fails the job as in the other such forms. Cost: that query has another plan.

`temporal_join_zero` in `test_undetermined_values.py` fails without the fix.
