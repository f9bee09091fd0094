# Bug 315: `reconcile` tells consumers to discard its own row in a shared topic

Found by the tester of the fixes to the operator's tools. It is a regression of 8d58fcb4; commits 256570b and 6cdd2df do not have it.

**How it showed.** Both engines write one topic, and the two SQL files spell `properties.bootstrap.servers` differently. `reconcile --publish` writes a missing session once.
The next command calls it repeated, exits with 1, and tells consumers to discard it as Flink's row.

**Promise.** The documented cutover and rollback count each record once (VA16).

**Cause.** `FlinkOutput::SharesDestination` compares the options as text, so the topic is read twice. `FindRepeatedPublications` takes the second reading of a published row for Flink's copy.

**Fix.** Topics of one name are compared by topic id, and paths in canonical form. A directory argument is read without the files of the job's own sink.
The id of a sink directory was rejected for this, because a copy has it too. `diff` refuses a shared sink by the same comparison.

**Cost.** Two metadata requests. A dump of a shared sink cannot be told from a Flink output that repeats the published row, and brokers before Kafka 2.8 have no topic ids.

**Test.** `test_a_published_row_in_a_shared_topic_is_not_repeated` in `tests/integration/cutover/test_handover_verdicts.py`.
It failed before the fix.

**Dumps.** A dump of a shared topic has the same bytes as a separate output in which Flink has repeated the published row. If a dump has such a row, the verdict is undetermined and nothing is published,
until `--dumped-topic` says which it is. Refusing every dump after a publication was rejected, since one without that row is unambiguous. A copy of a shared directory needs no option:
its files have the names and sizes of the sink's own. See `test_a_published_row_in_a_dump_of_a_shared_topic_is_not_repeated` and `test_a_published_row_in_a_copy_of_the_sink_is_not_repeated`.
