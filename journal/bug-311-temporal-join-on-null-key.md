# Bug 311: A temporal join on a key that is always NULL has rows that Flink lacks

Found by the Flink fuzzer (seed 9200000618).

The left input had `WHERE k IS NULL`, and ON had `l.k = r.k`. A temporal join matches NULL keys, but Flink emitted nothing, presumably because its optimizer puts the constant into the equality.
`RefuseNullKeys` refuses such a join if both keys are nullable. Cost: that refusal.

`TypeRefusals.ConstantThatDependsOnTheOrderOfFlinksRulesIsRefused` has the form, which was accepted before.
