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

There are three tiers. Up to four learned layouts come first. A record that matches none goes to `JsonValueReader`, which looks
names up in a hash table and writes straight to columns. What that declines (errors, repeated fields, top-level arrays) goes to
`JsonParser`. CSV and Avro use the same tiles, and CSV the same number and timestamp readers.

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

## Headroom

A ROW, ARRAY or MAP that a query reads as a whole is built by `JsonParser`, which is why the nested figure doubles. Records
in random order gain little over simdjson. Neither has been profiled. Scans of CSV and of nested JSON are no cheaper than decoding.
