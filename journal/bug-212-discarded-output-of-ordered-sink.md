# Bug 212: with an ordered upsert sink on several nodes, discarded output crashes the nodes or is published in part

Found by the tester of the promises. It needs the fixes of bugs 113 and 182: commit 897b4eb has it, and commit 256570b lacks that code.

**How it showed.** A job on two nodes had an `upsert-kafka` sink of CUMULATE totals with the key `window_start, k`. It was killed while a Kafka
sink was down, and resumed on two nodes with the `sink.skip.unpublished-output` entry that the refusal of the edit named.

| Edit | Effect |
|---|---|
| The query of another, lost sink is removed | The job ends with `error: map::at`, so the remedy does not work. |
| The ordered sink moves to a new topic | The new topic gets the discarded windows for 11 of 16 keys, although the log says that they are discarded. |

On one node both edits work.

**Promise.** The option discards the unpublished output of the earlier destination, and the job resumes with its state (`docs/changing-jobs.md`).

**Cause.** `AttemptRunner::Launch` removes `skipped_sink_indexes` only from the part indexes of the node's own shards. The publisher of an ordered
sink reads the other parts in `OutputPublisher::ReadIndexes`, which keeps those outputs. `AddUnits` then looks up a removed sink in
`destinations_`, or queues its rows for the new destination. By the code, every Kafka sink on more than 32 nodes takes the same path.

**Fix.** `AddUnits`, through which every part index passes, removes those outputs.

**Test.** `tests/integration/kafka_sinks/test_discarded_ordered_output.py`.
