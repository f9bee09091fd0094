# Verifying a range of windows

`verify` replayed a job from its first offset, so it stopped working once Kafka's retention had passed.

| Where the reference starts | Outcome |
|---|---|
| At the offsets that Kafka lists for a timestamp, minus a margin | Rejected. No margin is safe, because event times are not append times, and a quiet partition's watermark and clock would be unknown. |
| At the earliest retained offsets | Rejected for the same reasons, and it reads days of input to check minutes. |
| From a checkpoint's operator state | Rejected. The reference would inherit the native operators' state, which is what it should check. |
| At recorded positions whose watermarks bound all earlier event times below the range | Chosen. No earlier record can belong to a window of the range, so the operators start empty. |

Only each partition's position, watermark and clock are restored. The table's own watermark can be wrong until the partitions pass
their recorded ones, but it is then below the range, where it decides nothing that is compared.

The sample is a filter above each query's inputs, so that all records still move the watermarks. That leaves decoding as the
cost: the reference decodes each record on one thread, with the plain decoder.
