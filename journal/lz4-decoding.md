# From a fetched batch to columns: LZ4 and the caches

## Problem

In the main job, liblz4 1.9.4 took 110 to 120 ns per event and JSON 100 to 125, although `format_benchmark` decodes the same JSON in 55.

All figures are from a *busy* machine: an EPYC of family 26 at 3.5 GHz, at a load of 60 to 170 on 32 virtual cores, without hardware
counters. Two processes on one topic differed by 20% with the same code, so each comparison below alternates within one process.

## Roofline

A Vireo record in a batch of 33 KB is 133 compressed bytes in 19.2 sequences.

| Stage | Bound, ns per event | From |
|---|---|---|
| Finding the tokens of one block | 30 | A load and an addition for each sequence, 5.5 cycles |
| Copying | 19 to 30 | Measured, with all addresses known: 32 bytes of literals, and 32 or 64 of the match |
| JSON | 50 | Measured, with the input and the columns in the L2 cache |

## Decoders

Median ns per record, on blocks of 33 KB with Kafka's record framing. Rows of one round can be compared.

| Round | Decoder | Vireo | CSV trades | JSON baskets | `nested` |
|---|---|---|---|---|---|
| 1, least | liblz4 | 77 | 25 | 148 | 280 |
| | Scalar without branches on the lengths, copies of 64 bytes | 73 | 31 | 179 | 372 |
| | The same with masked AVX-512 stores | 79 | 33 | 228 | 486 |
| | The same on two blocks in turns | 44 | 18 | 116 | 253 |
| 2 | liblz4 | 86 | 30 | 186 | 351 |
| | Scalar on two blocks in turns, again | 62 | 28 | 159 | 358 |
| | AVX-512 finds all tokens of 64 bytes by pointer doubling; a second loop copies | 60 | 28 | 143 | 318 |
| | Vectors compute a table of the sequence that would start at each byte | 58 | 28 | 152 | 345 |
| 3 | liblz4 | 86 | 36 | 208 | 410 |
| | **The table with a copy of the input, all reached from one pointer** | 58 | 27 | 168 | 380 |
| | The same with matches of 32 bytes | 68 | 26 | 173 | 332 |
| | The same on two blocks in turns | 54 | 26 | 160 | 377 |

The table was chosen: it needs no AVX-512, and no second batch. `lz4_benchmark` has it at 0.62 to 0.73 of the library's time on Vireo in
frames of 32 KB, 0.72 to 1.0 on the other inputs, and 0.73 to 1.17 in frames of 2 KB. With SSE only it is slower than the library on
most small frames. Prefetching the output or the match, smaller tables, copies of 16 or 48 bytes, and blending the literals and the match
into one store gained nothing reliably. Matches from a fixed cached area were only 10% faster. No other library was tried.

The decoder is an exception to "compression is one library call". `lz4_decoder_test` compares it with liblz4, and was run under
AddressSanitizer. Of 600,000 damaged frames it accepted 14 that the library refuses; those that we inspected end with fewer than 5
literals, which the format lets a decoder accept.

## Each change by itself

A live job with one node's share of the main job chose a variant at random for each chunk, and timed reading (checksum, LZ4, record
headers) and decoding with the thread's clock. Two runs, in ns per event.

| Change | Reading | Decoding | Decision |
|---|---|---|---|
| Our LZ4 decoder | -37, -39 | | Kept |
| Decompress into the thread's last buffer instead of one from a shared pool | -11, -12 | -11, -10 | Kept |
| The checksum after decompression, which hides the cache misses | -6, -6 | | Kept |
| Short strings become a `StringRef` from the vector that finds their end | | -5, -3 | Kept |
| Two words instead of three for integers of up to 16 digits | | -4, -1 | Kept |
| Prefetch the next tile's elements of each column, one column at each layout step | | -10, -15 | |
| The same for all columns at the start of a tile | | -10, -13 | Kept: it serves CSV and Avro too |
| Prefetch the string arena | | 0, -2 | Rejected |
| Prefetch the tile's text into the L1 cache | | 0, -2 | Rejected |
| Chunks of 64 KiB instead of 256 | +14, +6 | +15, +11 | Rejected |
| Chunks of 512 KiB | +3, 0 | +6, -5 | Rejected |
| Tiles of 10 KB instead of 24, in a microbenchmark | | +6, +6 | Rejected |

Record headers went from 15 to 10 in profiles: an error message took a member of the parsed record by reference, which kept the record
in memory and stalled on copying it. Sized deallocation of columns and the smaller first prefetch budget were not measured by themselves.

All of it together, with the other commits between the two builds, took a backlog of 12 million events on 3 nodes from 13.1, 10.1 and
10.5 CPU-s to 9.5, 9.5 and 9.4, alternating, in about the same wall time.

## Wrong guesses

- **The JSON code was not slow.** Its samples lay on the loads of the text, so we prefetched the text. The cause was the stores to new
  columns, which are in no cache.
- **Without branches, LZ4 is no faster.** The dependency from one token to the next grows from 7 to about 11 cycles, which costs what the
  mispredictions did. The table takes the arithmetic off that chain.
- **Decoding each batch at once, from the L1 or L2 cache, loses.** A chunk has a fixed cost of about 20 microseconds.

## Copy lists

Of a Vireo record's 18.2 sequences, 8.6 have no literals and only 1.3 have a match of over 32 bytes, yet each costs three stores. `experiments/data_path/lz4_copy_lists.patch` finds the tokens of 64 bytes by pointer
doubling, gives each sequence four byte lanes, and compresses the nonempty lanes into a list of copies. That halves the stores, and the copying loop has no branch.

`lz4_benchmark` on a loaded machine, as a ratio to the table decoder in the same process:

| Variant | Vireo | CSV trades | `nested` | Nexmark | Vireo in frames of 2 KB |
|---|---|---|---|---|---|
| One loop for each 64 bytes | 0.96 | 0.92 | 0.91 | 1.12 | 1.20 |
| Four passes over 1 KB | 0.88 | 0.91 | 0.97 | 1.09 | 1.11 |
| The same, leaving small blocks and those with long sequences to the table | 0.92 to 0.95 | 0.86 | 1.00 | 1.04 | Not used |

Beside the old binary in the live job, scaled to 700 ns per event, LZ4 went from 76 to 65 with the second variant, and from 74 and 72 to 66 with the third. Copying is 28% of the new decoder, or about
19 ns, which is its roofline; building the list is the rest. Prefetching the output and segments of 512 or 2,048 bytes gained nothing.

It was rejected: 1.2% of the job, on one instruction set, does not repay a second decoder of 300 lines of intrinsics. It agreed with liblz4 on 20,000 inputs and 450,000 damaged frames under AddressSanitizer.

Wrong guesses: that mispredictions cost the table decoder much (it is only 9% faster on one frame repeated), and that the first variant was limited only by its dependency chain.
