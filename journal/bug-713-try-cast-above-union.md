# Bug 713: a TRY_CAST above a UNION ALL loses the sink's cast

Found by the Flink fuzzer (seed 1799559306071). It needs a source value that is longer than its declared length.

**How it showed.** `TRY_CAST(v AS STRING)` over a union of short strings was not truncated to the sink's VARCHAR(6), as it is in Flink.

**Cause.** Lockstep binds that cast as the bare column, so `OmitBranchCasts` saw the branch's declared length behind it. It also omitted a `TRY_CAST` to a length, which Flink never does.

**Fix.** A written call that resolves to a column hides that column's length, unless Flink reduces it too. A first attempt let every TRY_CAST hide it, but Flink omits one to the operand's own type and length.

**Test.** The cases `try_cast_above_union_keeps_sink_cast` and `length_casts_above_union`. See also [bug 714](bug-714-casts-that-move-below-union.md).
