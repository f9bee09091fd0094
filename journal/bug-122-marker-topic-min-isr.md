# Bug 122: the marker topic ignored the output topic's `min.insync.replicas`

**Found by** the tester who followed up the leads in the connectors.

**Symptom.** With a broker default of 1 and an output topic of 2, rows were committed while the marker had one in-sync replica. After the loss
of that broker and an unclean election, 100 of 300 rows were published again.

**Cause.** The marker topic was created with a fixed list of settings.

**Fix.** It is created with the output topic's value. Each claim also raises the value of an existing marker topic, which covers those of
earlier releases and a later change of the output topic. If the brokers refuse that, the job fails before it publishes, and names the setting.
The value is capped at the marker topic's replica count, since a greater one could block every write.

**Cost.** Up to three more `DescribeConfigs` requests for each claim. Without that permission on the output topic, its value is unknown, and the
brokers' default applies.

**Test.** `test_the_marker_topic_needs_as_many_replicas_as_the_output_topic` in `tests/integration/completeness/test_sink_completeness.py`, for a new and an
existing topic. Both fail with 897b4eb.
