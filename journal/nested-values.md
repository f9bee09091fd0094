# Nested values

## Problem

Queries on arrays of rows used only 2.9 times less CPU than Flink. The new workloads `arrays-json` (557 bytes, 4 items) and
`arrays-avro` were worse: 7.4 and 12.6 CPU-s per million events, against 13.6 and 12.7 for tuned Flink (one run of 2.9 million events).
The Avro decoder, `UNNEST`, its filter for NULL rows and each numeric field access built a `Value`, with allocations for each element.

All figures are from a *busy* EPYC of family 26, at a load of 40 to 170 on 32 virtual cores, with input on tmpfs.

## Options

| Option | Decision |
|---|---|
| Child columns as a new storage kind | Not built. Key tables, row stores, the exchange, spilling and snapshots would each need nested code, and they want one byte string for each row anyway. |
| Paths with wildcards in the scan, such as `items[*].price`, and rewritten expressions | Not built. Rewriting `CARDINALITY(items)` changes the fingerprints by which checkpoints find their state. |
| Decode elements in tiles of their own, after a pass that finds them | Not built. We estimated 180 ns per record, with packing on top; one pass takes about 200. |
| Keep the packed form between steps. Unpack a column once into children that all queries share, and let decoders pack only the observed subfields. | Chosen. Plans, fingerprints and stored formats are unchanged, and the reference still decodes everything. |

## Figures

The children, the packers and the pruning were built together, and not measured apart: 7.4 to 1.2 for JSON and 12.6 to 1.1 for Avro, on
720,000 events, start-up included. The later steps are in ns per record of one stage. The decoders ran at the same time on one core, and the
encoders one after the other.

| Change | Stage | Before | After |
|---|---|---|---|
| Copy a tile's packed values at once; find a string's end from the quotes alone | Decode `arrays-json` | 332 | 294 |
| The first of those; UTF-8 checks of 32 bytes | Decode `arrays-avro` | 270 | 277 |
| UTF-8 checks of 64 bytes again | | 234 | 219 |
| A union's index without a branch on whether there is one | | 196 | 210, reverted |
| Encode from child columns | Encode the baskets as JSON | 3,023 | 350 |
| Doubles of up to 8 decimals without Dragonbox; no copy of a new timestamp | Encode Vireo's bids | 220 | 168 |
| CSV strings and delimiters for a whole tile | Decode `csv`, AVX-512 | 53 | 34 |
| | The same with AVX2, where the strings therefore keep the scalar loop | 45 | 51 |
| Avro integers for a whole tile | Decode `avro` | 43 | 30 |
| Find an integer's digits before skipping its sign | Decode Vireo, AVX2 | 81 | 97, reverted |

Whole jobs on 4 threads with seed 77, alternating, with every output equal to the reference's, in CPU-s per million events. Other parts of
the engine changed between the builds too.

| Workload | Million events | `095a643` | After |
|---|---|---|---|
| `arrays-json` | 2.2 | 5.75, 7.08, 6.40 | 0.89, 0.91, 0.89 |
| `arrays-avro` | 2.2 | 10.60, 7.99, 7.64 | 0.79, 0.81, 0.77 |
| `csv` | 5.4 | 0.131, 0.109, 0.118 | 0.125, 0.098, 0.099 |
| `avro` | 5.4 | 0.112, 0.129, 0.141 | 0.085, 0.120, 0.109 |

## What is left

The target of 30 times less than Flink is 0.45 and 0.42, and is missed. For JSON, `pread` and line splitting take 160 ns, decoding 290,
unpacking about 110, and the rest is the engine with five rows for each event. An Avro file is walked twice, since its records have no
lengths: 180 ns to find their ends and 150 to pack them. Kafka messages need no such walk. A decoder that also filled the children would
save most of the unpacking.

`nested` is unchanged at about 760 ns of decoding and 170 of reading. Its records have a random field order, and its profile is flat.
