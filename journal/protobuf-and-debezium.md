# Protobuf and Debezium

## Protobuf

**Problem.** The library's `DynamicMessage` takes 1.6 to 2.1 CPU-s per million bids, which is more than all of Vireo.

| Option | Outcome |
|---|---|
| Store each field in its column while parsing | Rejected on paper. It branches on the type at every value, and nested values need a second mechanism. |
| Transpose the messages into an array of wire values for each field, and convert each array in one loop | Chosen. A nested message is an array of messages again, so one class covers every depth. |

`DynamicMessage` remains the definition, the reference engine's decoder and the encoder. Encoding is slow: one load of 6 million bids took 33 CPU-s, beside 12 as JSON.

One profiled run of `bench/run_input_formats.py` with 4 million bids and LZ4, on a loaded machine, took 1.40 CPU-s per million from Protobuf and 1.49 from JSON, with equal rows.
That difference is within the variation between runs. Splitting took 51 ns for each bid, and converting 33. The casts to DECIMAL and TIMESTAMP, which JSON does not need, took about 30.

**Wrong guess:** that the last value of a repeated singular field simply wins. The library also validates the strings that it replaces, so the columnar decoder accepted 31 of 20,000
mutated messages that the reference rejected. It now declines every repetition.

The descriptor file is not copied into the store, because a message type has to evolve while its job runs on. An incompatible file therefore changes a replay.

## Debezium

Flink drops an update's old row before a temporal join, and treats a deletion as a version. That is the existing tombstone column, so no operator changed. The old row could only
raise a watermark earlier, and omitting it is one of Flink's legal schedules.

Flink decodes these events with its tree-based JSON converter, which the `json` format refuses. Instead of a second converter, the event is printed as Jackson's tree would be, and then parsed.
That settles repeated names and the text of numbers, and leaves two branches in the parser. There is no fast path, since versioned tables change slowly.

The join reports no tombstone as late, because that of `upsert-kafka` has no time of its own. So the audit trail also omits a late deletion here.
