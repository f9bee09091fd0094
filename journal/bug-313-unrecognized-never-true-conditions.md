# Bug 313: Two conditions that are never true are not recognized

Found by the Flink fuzzer (seeds 9200001059 and 9300002116).

Flink removes the input of a union in which a filter becomes `x IS DISTINCT FROM x`, and an anti join on `CASE WHEN a = b THEN TRUE ELSE FALSE END AND a <> b`. The removed
table's watermark or append order then no longer counts, so other rows are late. A NaN also passed that filter.

`IsNeverTrue` did not know the first form, and `HasContradiction` does not look into a CASE.

## Fix

The union loses that input, as in Flink. If `x` is a cast, Flink's operands may differ, so the query is refused. The test of a FLOAT or DOUBLE with itself becomes a constant.

The refusal of never-true conditions also examines their normalized conjuncts. A first attempt refused seed_1989, which normalizes to `a = b AND a < b`. Flink keeps that
join: between variables it finds only a comparison and its negation, and so does `HasNormalizedContradiction`.

Cost: such unions have another plan (seed_1972). Both of the fuzzer's jobs are now refused, the union because it loses its only table in append order.

## Test

The case `union_input_distinct_from_itself` failed before. `Refusals.OperatorsThatFlinkMayReplace` has two forms of the join that were accepted.
