# JSON decoding

## Problem

Decoding is the largest single cost of the main job. The roofline probe took 185 to 280 ns per 297-byte Vireo record with
simdjson On Demand, and 85 to 105 ns with a parser hard-coded to Vireo's layout, on an idle core. The product needs the second
figure for any schema, with Flink's coercions and errors.

## Options

| Option | Result |
|---|---|
| A tokenizer that follows Jackson | Exact, and kept as the definition (`JsonParser`). About 1,000 ns. |
| simdjson | It rejects input that Flink accepts (raw control characters, overlong UTF-8), so it needs the tokenizer behind it anyway. Merely visiting the values costs four times the chosen design. |
| Predict the layout, one record at a time | Not built. Each field's start depends on the last field's length, and each field needs a dispatch on its type. |
| Predict the layout, one field of 64 records at a time | Chosen. The records are independent, the type is dispatched once per tile, and the literal stays in a register. |

There are four tiers. Up to four learned layouts come first. Records that match none go to `JsonIndexReader`, described
below. What that declines goes to `JsonValueReader`, which reads one record at a time, and what that declines (errors, repeated
fields, top-level arrays) goes to `JsonParser`. CSV and Avro use the same tiles, and CSV the same number and timestamp readers.

`DecodeMode::kScan` finds one field by a text search, which is conclusive for a flat record without escapes. It is off with
`ignore-parse-errors`, where a malformed record must yield no row in the lookahead either.

## Figures

`format_benchmark` in CPU ns per record, with 128 KiB reads, the least of 15 passes, on an AMD EPYC with AVX-512. **The machine
was overloaded** (load 100 on 32 cores): simdjson took twice its idle time, and repeated runs differed by a third. Only ratios within a
column mean much, and the target of 85 ns has not been shown on an idle core.

| Stage | Vireo, AVX-512 | AVX2 | SSE4.2 | Nested, 934 B, random order, escapes | Vireo as CSV |
|---|---|---|---|---|---|
| Read and split | 91 | 103 | 102 | 105 | 54 |
| Decode all columns | 116 | 129 | 162 | 2,573 | 182 |
| Decode the time, validate all | 87 | 100 | 123 | 1,164 | 147 |
| Scan the time | 36 | 54 | too noisy | 1,173 | 129 |
| simdjson On Demand, visit only | 468 | 467 | 507 | 1,593 | |
| Plain decoder | 1,648 | 1,611 | 929 | 3,075 | 728 |

At load 24, before the two changes below, reading took 49 to 68 ns, decoding 128 to 157, simdjson 520 to 555, and encoding all
twelve columns 269 to 312.

Reading a cached file and counting its lines took 72 ns per record with 32 KiB `pread`, 65 with 128 KiB, and 61 with `mmap`. The
difference is within the noise, and a mapped file that is truncated kills the process, so `pread` stays.

## What failed

- The first kernels had two flaws that only the disassembly showed. The tuning of x86-64-v2 carried into the AVX functions and split each
  32-byte load in two. The compiler also replaced scalar loads with extractions from a vector that it had loaded. A `tune` attribute and
  an empty `asm` on the address took decoding from 152 to 116 ns in one simultaneous pair of runs. They were not measured separately.
- A table named `kPowersOfTen` had the name of another inline variable. The linker merged them silently, and 95308.20 decoded
  as 953082. The fuzzer found it on its second seed.
- A checksum of all consumed bytes would detect every change to an input file, but resuming would reread the file. Sampled
  fingerprints detect the changes that shift records.

## Records in any field order

The `nested` workload matched no layout. Each member cost a mispredicted branch on its type, each escape another, and the
array that a query indexes was built as a `Value`. Now vector instructions find the brackets, commas and colons of a tile and
validate its strings. The members of all objects of one ROW are sorted into a list per field without a branch, and each
list is read with one dispatch. `items[1].price` is a field path like `a.b`, so the other elements are only validated. A nested
value that is read whole is serialized straight from its text.

Whole jobs, in user CPU-seconds per million events, three alternating runs on 4 reserved cores of an EPYC of family 26
(AVX-512) whose other cores were overloaded. The third round ran in a quieter minute. Other parts of the engine changed between
the binaries too, so only the large steps are attributable.

| Change | `nested` | `avro` | `csv` | `nexmark-q8` |
|---|---|---|---|---|
| Before | 5.31, 5.49, 5.12 | 0.27, 0.29, 0.25 | 0.18, 0.20, 0.13 | 0.20, 0.24, 0.15 |
| The index and element paths, not measured apart | 1.92, 1.98, 1.39 | 0.28, 0.29, 0.24 | 0.18, 0.18, 0.15 | 0.20, 0.20, 0.14 |
| The index in passes; eight values at once; Avro blocks in turns | 1.69, 1.70, 1.41 | 0.17, 0.17, 0.12 | 0.17, 0.16, 0.14 | 0.21, 0.20, 0.15 |
| Avro integers that are only validated; `DecodeJsonString` without a buffer update per escape | 1.79, 1.78, 1.39 | 0.15, 0.15, 0.13 | 0.16, 0.15, 0.16 | 0.18, 0.19, 0.19 |

Single stages in `format_benchmark`, in ns per record, one pair of runs each:

| Change | Stage | Before | After |
|---|---|---|---|
| Numbers and timestamps in eight AVX-512 lanes | Decode Vireo | 129 | 101 |
| | Decode CSV | 101 | 68 |
| Also store two masks per string and vectorize the arithmetic on them | Decode Vireo | 123 | 84 |
| The same code with AVX2, which has no lane parser | Decode Vireo; CSV | 128; 77 | 120; 81 |
| Find the record ends of up to four Avro blocks in turns | Read and split | 155 | 30 |
| Find the line ends of CSV in a stream of blocks | Read and split | 36 | 28 |
| Serialize nested values from their text | Decode all of Nexmark's columns | 588 | 188 |
| The same with the index | Decode all of `nested` | 6,846 | 2,511 |

### What failed

- The estimate for the index was 260 ns per `nested` record, from instruction counts. It takes about four times that. With
  AVX-512, finding delimiters is 20% of the job, sorting members 14%, and no other function of ours over 6%.
- Splitting the index into passes and removing the branches of the name lookup gained 12% under load and nothing in the quiet
  round. Splitting the lookup loop into three gained nothing, and was reverted.
- `mmap` was tried again, on 4 threads, in ns per Vireo record: `pread` of 256 KiB 46 to 59, of 32 KiB 55 to 59, a mapping of the
  whole file 50 to 56, mappings of 2 MiB 69 to 74, and of 256 KiB 133 to 145. Reading is bound by one core's memory bandwidth.
- The lane parser was written on the development machine, and the benchmark machine then turned out to have only AVX2.

## Other inputs and queries

1.9 million Vireo bids with one light query each, on the same overloaded machine, in user CPU-seconds per million events. Plain
JSON went from 0.30 to 0.23.

| Case | Before | After | Change |
|---|---|---|---|
| Copy all columns to CSV | 0.93, 1.04 | 0.64, 0.66 | Find the characters that need quotes in blocks |
| Copy all columns to Avro | 0.92, 1.14 | 0.71, 0.74 | No `Value` for integers and strings |
| 40% of the fields missing, with spaces | 0.55, 0.63 | 0.47, 0.48 | The index |
| 20% of the values null | 0.37, 0.39 | 0.31, 0.27 | Layouts set a tile's NULLs together |
| Escapes, UTF-8 and 17-digit doubles | 0.55, 0.53 | 0.47, 0.46 | Table lookups for escapes |
| CSV with every field quoted | 0.52, 0.52 | 0.49, 0.51 | None aimed at it |

These were timed once under `perf`, when the plain case took 0.33, and left as they are:

| Cost | Cases |
|---|---|
| Up to 0.6 | A filter, one huge file, `CASE`, `REGEXP_EXTRACT`, `DATE_FORMAT`, string functions, Top-N, both deduplications |
| 0.8 to 1.3 | `JSON_VALUE`, 9,600 small files, gzip, JSON output of all columns, `REGEXP_REPLACE`, `MD5` |
| 1.7 | zstd, mostly inside the library |
| 2.0 | Output of ROW and ARRAY values, which are built as `Value`s |
| 20.5 | `SESSION` as a table function without an aggregate, which has only a reference operator |

## Types without a fast reader

Records of four values of one type, in ns per record, one run each on a busy machine. Four BIGINT values take 15 to 20.

| Values | JSON before | After | CSV before | After | Change |
|---|---|---|---|---|---|
| FLOAT | 289 | 28 | 261 | 26 | Round the nearest double, unless it lies halfway between two floats |
| DATE | 341 | 39 | 283 | 53 | A reader for the years from 1600 |
| TIMESTAMP on random dates | 153 | 80 | 160 | 105 | The same reader |
| DECIMAL that needs rounding | 260 | 99 | 261 | 66 | Round in 64 bits |
| Text outside ASCII | 258 | 99 | 338 | 143 | Validate it and copy it whole |
| TIME; DOUBLE of 17 digits | 288; 133 | | 288; 148 | | Unchanged |

## The lane parser with AVX2

Two builds ran at the same time on one core of a busy Zen 5, limited to each instruction set. No processor with only AVX2 was measured.

| Change, ns per record | Vireo | `csv` | Decision |
|---|---|---|---|
| Four lanes with AVX2 | 69 to 64 | 80 to 70 | Kept. We had estimated 25 ns from instruction counts. |
| The same source for eight lanes, instead of intrinsics with mask registers | 42.1 to 42.7 | 22.9 to 22.9 | Kept |
| No shift for the sign if no lane has one | 43.0 to 41.1 | | Kept |
| Compare literals of up to 16 bytes with 16-byte loads | 56.5 to 56.7 | | Rejected |

## Strings in lanes

Short strings and booleans are 14 of JSON's 67 ns in the main job. `experiments/data_path/json_string_lanes.patch` reads them in the lane parser. In one profile each of `format_benchmark` on a loaded
machine, the samples of all strings and booleans, relative to those of the unchanged integers, went from 1.38 to about 1.1 with AVX-512, but from 0.58 to over 0.8 with AVX2. That is about 3 ns gained on one
processor and more lost on the other, so it was rejected. The transposition into words costs most of what the lanes save; keeping each string in its own 16 bytes was not tried.

The disassembly of `StoreStrings` shows that its byte stores make it reload the lambda's captures. `__restrict` on the argument of `RunWithAvx512` was tried only together with that patch: JSON went from 63 to 61 of 700 ns.

## Headroom

AVX2 extracts delimiters one at a time.
The first record of a file is an outlier candidate, so its first 16,384 records are read twice.
The lookahead decodes nested records as fully as the job does. `nested-values.md` and `lz4-decoding.md` have later changes.
