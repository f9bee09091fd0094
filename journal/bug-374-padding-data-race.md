# Bug 374: state wrote to the padding of strings that other threads were reading

**Found by** ThreadSanitizer in CI, on seed 196 of the native fuzzer. The same commit had passed on another machine.

**How it showed.** `KeyCodec::AppendLongString` on one thread raced with `EncodeShortStrings` on another. On a loaded machine, 11 processes
reported it in about 140 repetitions of that seed.

**Cause.** The key codec, the batch codec, the substring kernels and the encoders load whole blocks, up to `Column::kPadding` bytes past a string, and
discard the excess. A key table, a row store and a large DISTINCT set share their bytes with emitted batches and snapshots, and then append the
next value directly behind them. No row depended on the discarded bytes, but the accesses were a data race.

**Fix.** `Column::PrependString` fills an arena block from its end, so the bytes behind a string were written before it. Key tables and row stores
use that. A set must stay contiguous; the batch codec, which writes it to frames and checkpoints, now copies strings of over 48 bytes exactly.

**Rejected.** Exact loads in every reader would have changed more than eight loops, and a new reader could bring the race back. A gap of 64 bytes after
each shared string could double a join's state when rows arrive singly. A suppression would hide other races in those readers.

**Test.** `tests/runtime/shared_string_padding_test.cpp`. Without the fix, two of its tests see the padding change, and the third reads a protected page.

**Cost.** No memory. The CPU time was not measured separately.
