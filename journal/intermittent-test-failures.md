# Tests that failed now and then

Each had failed at least once. The first cause was in the product, and the others were in the tests.

## A third file in a rolled partition

`test_a_success_file_marks_a_whole_partition_through_kills[rolling]` found 3 files in an hour, where 2 are expected: one from the
roll before the previous hour's success file, and one from the roll before its own.

Any due partition forced a roll of all partitions. A partition is due a second time if the leader is killed between the roll and the
deletion of its marks, or if a recovery publishes its checkpoint again. The second roll then had nothing of that partition, and only
split the next one. No row was affected.

Raising the test's limit to 3 would have hidden a small file for each recovery. Now a due partition forces a roll only if it has a
pending file. `FileSinkTest.ARepublishedPartitionDoesNotRollTheOthers` plays that sequence. The failed run's files were not kept, so
it is the only cause that reading the code gave, and not one that was seen in that run.

## Other DOUBLE bits than the reference's

`test_windows_equal_the_reference_through_kills` failed at a load average of 200. Its job had two `raise_clock` overrides, and the
test ran the reference without any.

Pausing the broker for 1.8 s in ten of the test's produce calls reproduces it: the job records 80 raises, one for each pause and
partition, and the rows differ from those of the reference without overrides. That is the documented behaviour for records that were
unreadable for longer than `scan.order.max-append-delay`.

| Option | Result |
|---|---|
| Replay all overrides | Not tried: it would accept a wrong raise, which the old test could find. |
| Set a long append delay | Not tried: no step would pass a quiet partition, so the test would cover less. |
| Replay the raises of records whose own produce call took over 1 s | My first guess. It explained 56 of 80 raises, and the rows still differed. A record that was appended just before the pause is unreadable too. |
| Replay the raises to a tick during a produce call that took over 1 s | 80 of 80 in each of three runs, with equal rows. Chosen. |

Without such a call, the comparison is the old one.

## A gap in a compacted topic

`test_gaps_that_the_job_saw_too_are_no_loss[compaction]` produced records with one key until the broker had compacted the log, and
then set the policy back to `delete`. If the cleaner ran after several of them, it removed some, and left a gap inside the log. The
job failed there, as it must in a topic that is not compacted.

Those records now have unique keys, so the only gap is the intended one. The passing runs had therefore only had a gap at the start
of the log. The new case `inner_compaction` covers a gap inside it.

## A client certificate that was never presented

`test_refused_client_certificate_is_loaded_again` stopped a job, replaced its certificate, resumed it on the same node, and waited for the broker's refusal, which once never came.

My first guess was TLS 1.3, in which a reset can overtake the broker's alert. But the log had no failure at all. With a delay of 0 to 1 s before the resume, 33 of 120 runs had no
refusal, all but one at 0.6 or 0.8 s. The job had delivered its row: the stopped attempt's last requests had returned their connections to the node's pool, which was still alive, so
the new attempt needed no handshake. That is right for the product. The test now resumes the job on a new node, with the same assertions.

A tester noted that it would then miss a node that keeps the old certificate across a resume. Waiting on the same node until its connections had closed failed in six of six runs, so that case has no test.

## Ports in the ephemeral range

The test servers took ports up to 32,000, which is below Linux's default range for client sockets. On a machine whose range began at 16,384, a server failed to start in 5 of 11 runs
of a part of the suite. `find_free_port` now reads the range. It also avoids 13,333, on which MinIO once refused to start.

## A bounded job that finished before its stop

`test_unsaved_options_are_confirmed_once` failed in one of nine runs of the suite: its job read all 150,000 events in 0.26 s, before `run_until_event` could stop it. That function now
undoes such a run and repeats it with more frequent checkpoints, as `commit_file_prefix` does for [bug 589](bug-589-tests-race-their-jobs.md). Its callers' assertions are unchanged.

## A job that always failed before its first checkpoint

`test_an_entry_in_another_numbering_is_compared_with_the_consumed_records` repeats a run until one has saved a checkpoint among the records, before it fails at the last line. On one machine none did in 120 s.
I infer that an early run had saved the leading blank lines, and that the rest took less than the interval of 10 ms. Each run now starts from an empty store, with an interval of 1 ms. That still took 5 to 29 runs, so the file also has ten times the records. The assertions are unchanged.
