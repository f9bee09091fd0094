# Bug 132: `verify` and `diff` pass a message with a wrong key or header

Found by the review of the known issues.

**How it showed.** A sink has `'value.fields-include' = 'EXCEPT_KEY'`, and its message is replaced by one with another key. `verify` printed `verified`,
although the row belongs to another account. `diff` reads the sinks in the same way.

**Cause.** `Sink::ReadCommitted` and `Sink::ReadStaged` give only a row's payload.

**Fix.** Both commands compare a row's attributes too: the key, whether the value is null, and the sorted headers. Headers count only if the table writes
some, since a tracing agent adds its own to Flink's messages. `diff` compares attributes only between two topics, as files have none. A timestamp is left
out: the broker or a NULL column can replace it with the time of publishing.

**Cost.** The temporary files hold the keys and headers as escaped text.

**Test.** The cases `key` and `header` of `test_a_message_with_a_wrong_key_or_header_is_a_difference` in `tests/integration/verification/test_verify_verdicts.py` fail with 6cdd2df.

**What no comparison can decide.** The report also names a wrong idle override, and a wrong value that `diff` explains by another schedule.

- Take two runs with the same records and Kafka timestamps, in only one of which a producer delivers its records late. The override is right in that run and wrong
  in the other, and both leave the same topic, store and sink. Only the live job sees the difference, so only its own tests can check the decision.
- Flink records no schedule. A value that a legal schedule gives is a legal result of Flink, whatever produced it. Lockstep's side must equal the canonical order in any case.

So `verify` counts the late records that met a watermark above the one that their partition's records allow, which only an override can cause. That is an upper bound:
a record may be late by its own partition too. A second replay without overrides was rejected. It doubles the time, and its watermark stops for good at the first idle partition.

At first the verdict stayed `verified`, because the contract covers the input with its overrides, and only `--strict` left such a sink undecided. That default passed
a job that had lost rows to a wrong override, so the bug was opened again. Bug 510 has since replaced the upper bound by the second replay.

**The default.** Such a sink is now undecided, and `--trust-overrides` accepts the records after a review. The cost is that a job whose idle timeout has made a record late
gets `incomplete` and status 1 for every range with that record, until its operator passes the option. `test_a_row_that_is_lost_to_an_idle_override_is_not_verified` fails with
the earlier default, and `test_verify_counts_the_late_records_that_depend_on_an_idle_override` covers both orders. The tests' `verify_job` passes the option, and so checks what it did before.

**Rows of `reconcile`.** `verify` omitted a published row by its value alone. It now takes the key and headers from the staged messages in the earlier entries of the reconciliation log
(`test_verify_compares_the_key_of_a_published_row` in `tests/integration/cutover/test_handover_verdicts.py`, which fails with 6cdd2df).
