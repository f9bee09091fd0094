# Getting past bad input without losing state

## Problem

A record without an event time, a message that is not Avro, an expired offset and a deleted topic each failed a job at every
restart. The only ways on were a new store or an edit that discarded the open windows.

## Options

| Option | Outcome |
|---|---|
| A command that moves the checkpoint's offset | Not built. It would also drop the good records between the checkpoint and the poison record, and `verify` would need a second kind of override. |
| A policy, such as "skip whatever fails" or `auto.offset.reset` on resume | Not built. A wrong schema or a long outage would then erase invoices with exit status 0. |
| A table option that names offsets | Chosen. Every engine already reads the SQL, so nothing has to be replayed. |

An option can be edited after it has taken effect, which would make a replay differ. So the manifest stores its value, and a start
fails if it has changed below a consumed offset. The pipeline that is behind decides that: a stateless query can consume a record
before a window fails on it, and the other rule would then leave no way forward.

Skipped records are removed in the decoder, not in the reader, so the audit trail has their payload. The reader jumps over a
range only when the broker reports it out of range.

## Locating a failing row

Kernels fail for a whole batch. Passing a row index out of each would touch every kernel; instead the failed batch is evaluated again
row by row, which costs nothing until an error.

## Wrong guesses

- A diverging epoch was taken as proof of truncation. A new replica of a compacted topic does not know an epoch all of whose records
  are gone. The reader now fetches the record before its position and fails only if that has an older epoch.
- A fetch with a maximum wait of 0 looked like the way to avoid long polls. A minimum of 0 bytes does that alone, and Kafka before 3.8
  uses the wait as the timeout of a tiered read.
- Flink's `raw` format was assumed to write one canonical NaN. Run beside Lockstep, it kept the bits.
