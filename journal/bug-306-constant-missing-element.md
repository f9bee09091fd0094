# Bug 306: A missing NOT NULL element is NULL, where Flink has -1, if a filter fixes its key

Found by the Flink fuzzer (seed 9100001933).

`SELECT MAP['a', 1][tag] ... WHERE tag = 'b'` into a BIGINT column was accepted, because the sink's cast keeps the NULL. But Flink reduces the lookup to the literal -1 first.
`ReduceProjection` now refuses a lookup that is constantly NULL, with the usual rewrite. Cost: that refusal.

`TypeRefusals.MissingElementThatAFilterMakesConstantIsRefusedDespiteTheCastOfTheSink` has the query, which was accepted before.
