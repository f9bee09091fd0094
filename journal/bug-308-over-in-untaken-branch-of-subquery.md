# Bug 308: An OVER aggregate that only an untaken branch of a subquery's CASE uses drops late rows

Found by the Flink fuzzer (seed 9100002999).

A view selected `CASE WHEN 1 = 0 THEN COUNT(*) OVER w ELSE 0 END` beside other calls with OVER, and the query read only the CASE. Flink removes the operator and keeps the late rows.
The refusal of that form looked only at one select list. `MergeIntoOver` now applies it to the merged lists too. Cost: that refusal.

`TypeRefusals.ConstantThatDependsOnTheOrderOfFlinksRulesIsRefused` has the form, which was accepted before.

The refusal also names a rewrite that keeps the operator: with `COUNT(*) OVER w < 0` for `1 = 0`, the plan up to that operator is the one of release 0.2.0, and the rows equal those of Flink.
