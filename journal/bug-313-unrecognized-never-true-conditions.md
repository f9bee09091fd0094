# Bug 313: Two conditions that are never true are not recognized

Found by the Flink fuzzer (seeds 9200001059 and 9300002116). It is open.

Flink removes the input of a union in which a filter becomes `x IS DISTINCT FROM x`, and an anti join on `CASE WHEN a = b THEN TRUE ELSE FALSE END AND a <> b`. The removed
table's watermark or append order then no longer counts, so other rows are late.

`IsNeverTrue` does not know the first form, and `HasContradiction` does not look into a CASE.

Adding both was tried, and refused both cases. But one recorded job (seed_1972) then had another plan, and another (seed_1989) was refused. That needs an upgrade step
and a check of their rows in Flink, so it was removed.

The cases `union_input_distinct_from_itself` and `anti_join_contradiction_in_case` in `tests/open_bug_cases` show it.
