# Parquet

**Problem.** Sinks concatenate staged bytes into files, and sources split bytes into records. A format with a footer allows neither. Debian 12 has no Arrow package.

## The library

| Option | Outcome |
|---|---|
| conda-forge's `libparquet` | Loads 124 libraries, with its own libstdc++. |
| Link the libraries of the PyArrow wheel | They export their own OpenSSL and simdjson, which capture the program's bindings. |
| Those libraries behind a plugin with `RTLD_DEEPBIND` | Chosen. Jobs without Parquet load nothing. AddressSanitizer refuses that flag, so no sanitizer covers the plugin. |

With `RTLD_DEEPBIND`, Arrow would use jemalloc's `operator new` while libstdc++ uses the program's pooled one, so the plugin forwards those operators. It fills `Column`s
directly, through the few symbols of `program_symbols.list`; Arrow's C data interface would have needed a second description of every type.

## Sinks

Rows are staged in the packed form, in blocks that end with a hash of the columns and options, as Avro's end with a sync marker. The existing checks of edits then apply
unchanged. A file's bytes depend on Arrow's version, so an upgrade of Arrow with half-published output fails the comparison with the existing file.

## Memory and CPU time

Vireo, 5 million bids in 256 files that PyArrow wrote with its defaults, 4 threads, single runs on a loaded machine:

| Input | CPU-s | Peak RSS |
|---|---|---|
| JSON | 3.3 to 3.8 | 271 MB with a limit of 512 MiB |
| Parquet, every file open | 8.0 to 8.6 | 1,550 MB |
| Parquet, readers beyond their share decoded into the spill file, limit of 512 MiB | 8.1 | 335 MB |

So Parquet costs about twice as much as JSON, and the goal was less. With every file open, the profile has 23% in the kernel, 36% in Arrow (Snappy 10%, expanding
string dictionaries 5%) and 17% in libc and jemalloc.

One run of `bench/run_connectors.py` with 1.5 million bids, on the same loaded machine: JSON to Parquet took 1.30 CPU-s per million rows beside Flink's 9.83, and Parquet to
JSON 1.95 beside 15.34.

## Flat columns without Arrow's arrays

Reading and decoding a bid took about 150 ns from JSON and 550 ns from Parquet, of which Snappy alone had about 170. `FlatColumnReader` takes pages from Arrow, and decodes levels,
dictionaries and plain values itself. Nested, BOOLEAN, INT96 and delta-encoded columns stay with Arrow. All figures are from a loaded machine, with 32 files and 3 threads.

| Step | Result |
|---|---|
| Before: single profiles of 6 million bids | Parquet took 1.40 and 1.65 times the CPU time of JSON. |
| `FlatColumnReader` with the system's Snappy: 3 alternating runs of 8 million bids, with equal rows | 0.795, 0.778 and 0.762 CPU-s per million, beside JSON's 0.699, 0.650 and 0.774. The ratio of the medians is 1.11. |
| Snappy alone, on a page of UUIDs, in ns for each value | Arrow's 70, the system's 38 to 53, and a decoder of our own 34, which was not kept. |
| A row hash with one multiplication instead of `HashKeys` | 166 samples fell to 129, of 6,200. Not kept. |

The goal of less than JSON is still missed, and 256 files were not measured again. What remains is Snappy, cache misses in dictionaries of up to 1 MB that PyArrow
builds even for unique values, and the first touch of several MB for each open file. Next: free a dictionary once its column has fallen back to plain pages, and read pages without the buffered stream's copy.

## Wrong guesses

- That Flink reads whatever Arrow writes by default. It fails on booleans in data pages of version 2, and on a DECIMAL with a dictionary. It cannot read a nested INT64 timestamp, even its own.
- That Flink's default timestamps are right in a JVM with UTC. It writes `1969-12-31 23:59:59.999` as a second later, and 1 March 1500 as 11 March.
- That buffered streams bound the memory. They bound it for each file, at about 5 MB here.

## Identifying a file (bugs 445 and 447)

A resume compared only the footer, on the assumption that it tells a file from any other. It has only sizes and statistics: 9,000 shuffled ids, written again without compression,
gave the same footer, and the resumed job lost 12 rows and repeated 12.

| Option | Outcome |
|---|---|
| Refuse a file with another inode or ETag | Refuses a restored copy too. |
| A checksum of the whole file, or of each used column chunk | Reads unused columns, or each chunk twice, since a checkpoint can fall within one. |
| A checksum of sampled ranges | Misses two swapped rows. |
| A running hash of the decoded rows, from `HashKeys` | Chosen. It needs no further I/O unless the inode or ETag has changed. Its CPU time was not measured. |

The hash depends on the used columns and their types, so an edit of those starts it anew. Refusing such an edit of a copied file would never end for a finished file, whose token does not change.

A row has no bytes, so every skip entry had the hash of the empty string, and skipped the valid row of a corrected file (bug 447). It now hashes the footer's checksum, which edits of the job do not change.
