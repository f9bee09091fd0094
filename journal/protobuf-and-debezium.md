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

The descriptor file is not copied into the store, because a message type has to evolve while its job runs on. So a replaced file silently changed a resume or a replay (bug 462).

| Option | Outcome |
|---|---|
| Hash the whole file | Rejected on paper: a new field that no table declares would need an edit. |
| Store the file with the plan | Not built. `run` takes its options from the submitted SQL, so a change would still have to be detected. |
| Hash the encoding of each declared field, beside the positions of CSV and Avro fields | Chosen. Admission, each attempt and `verify` already compare those. The hash comes from the loaded descriptor, since a second read could see another file. |

A new enum value counts as a change, because it turns an earlier `UNRECOGNIZED` into a name.

## Debezium

Flink drops an update's old row before a temporal join, and treats a deletion as a version. That is the existing tombstone column, so no operator changed. The old row could only
raise a watermark earlier, and omitting it is one of Flink's legal schedules.

Flink decodes these events with its tree-based JSON converter, which the `json` format refuses. Instead of a second converter, the event is printed as Jackson's tree would be, and then parsed.
That settles repeated names and the text of numbers, and leaves two branches in the parser. There is no fast path, since versioned tables change slowly.

The join reported no tombstone as late, because that of `upsert-kafka` has no time of its own. So the audit trail omitted a late deletion, after which emitted rows had joined a deleted version (bug 461).
Both engines now ask the scanned table whether its deletions have a time. A field of the plan node would have changed the stored plan for a fact that it already has.
