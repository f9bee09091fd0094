# Test of the fixes of starts, operators and verify's default

Each find has a script with a control, and was also run on the binary before the changes, except 711. **Bug 679 is not fixed**: its script still loses 5 of 11 records.

## Finds

| Bug | Severity | Regression | What happens |
|---|---|---|---|
| 702 | Rows | Rest of 660 | The refusal's advice, one table in each edit or run, loses or repeats the same records. |
| 703 | Rows | Rest of 538 | One straggler that another table has read bounds all expired records: a window has 3 of 10. |
| 711 | Rows | Rest of 672 | A WATERMARK with an unknown delay counts as none at a boundary: 13 of 18 records. |
| 704 | Rows | Rest of 660 | A successor ignores the predecessor's stateful branches, and repeats their records. |
| 710 | A zero's sign | Rest of 554 | A -0.0 that 0.4.0 has stored becomes 0.0, and `verify` rejects the sink. |
| 706 | Hang | 8f8a9bb7 | After a cutover's `submit` times out, the documented repetition, `stop` and `delete` are refused. The job later starts by itself. |
| 705 | Hang | 8f8a9bb7 | Old undecodable records make a live edit time out after 45 s; it took 0.3 s. |
| 707 | Refusal | 8f8a9bb7 | Retention during the search of the whole topic refuses a cutover. |
| 708 | Refusal | 8f8a9bb7 | One old record of 2098 refuses a run whose `until` excludes it. |
| 712 | Refusal | 30500d33 | An added column counts as an exchange of columns. |
| 709 | Refusal | No | Rows that only stateless queries have read are no evidence, against lookback.md. |

## What held

- Flink: 23 new cases (15 of signed zeros, 8 of HOP and CUMULATE) were equal on the reference, 1 and 3 threads, 3 nodes and with spilling. Two more are refused as unsupported.
- Bug 549: two outer interval joins around 1970 were equal on the reference and 3 native configurations. Against Flink, 3 of 4 LISTAGG cases over such joins differ. The one that I examined differs in the order of
  a record's matches, which equality.md leaves open; I did not trace the two around 1970. So this is no independent check against Flink.
- Bug 550: 12 of 12 runs, on 1 to 3 nodes and with 1 or 3 empty partitions.
- Bug 660: 8 edits of a job of 0.4.0, moves between tables of one directory (also with a grown file), and a chain of 6 runs from 0.4.0 with changed filters, sink names and partitions' ends.
- Bug 672: 6 of 7 pairs of WATERMARK spellings, one with a predecessor of 0.4.0. The seventh is 711.
- Bug 406: 8 of 8 searches on 16 partitions with computed event times and malformed records.
- Bug 132: `verify` left 9 of 9 kinds of query undecided after an idle override made a record late. It verified 3 of 3 jobs with 59 ordinary late records, through a leader's kill and a node's pause.

## Changed tests

| Commit | As strict as before? |
|---|---|
| 30500d33, c8c3e412, 8f8a9bb7, ffb912db, 446255ad, 52535320 | Stricter: expected failures became ordinary tests, and no assertion was removed. The new model test of 660 accepts any refusal of its random rewrites, and has no added column or second edit. |
| 90dbfd4b | Stricter: the fuzzer omits `COUNT(*)` in half of its aggregates. |
| 1e8f798c | Equal: `--trust-overrides` is the earlier default, and bug 132's test is stricter. Tests that use `verify_job` do not exercise the new default. |
| 2f3abfb8 | The assertions are equal. The certificate test no longer covers a node that has loaded the earlier valid certificate, so it would miss one that caches it across a resume. `find_free_port` fails if the ephemeral range starts at or below 12,000. |
| 0b96b948 | `wait_until_verified` is as strict: it retries only a sink without due rows. Two checks are weaker, as the commit says: the first `verify` of `finish_job` in `test_jdbc_sink_faults.py`, and the killed case in `test_updating_sinks.py`, now pass without a verdict. The former still ends with a full comparison. |
| 53798e9b | Stricter. |

## Leads

- An edit exchanges the filters of a stateless query and a deduplication over **one** table, in watermark order. Ids 0 to 8 were then repeated (even) or lost (odd), in one run. The documented meaning of an edited filter may permit it.
- A job at `latest-offset` after over 1,024 undecodable records can no longer add a query while a partition has few rows. That is documented, but it worked before.
- By the code, an outlier less than a day ahead before a late start delays all windows of an added query until its time, whereas one that the job has read omits only its own.
- An edit's 4 million offsets are divided among the partitions, so 256 get 16,384 each. lookback.md does not say so.
- Each recurring run with a boundary and a late start now reads the whole topic.
- `verify` rightly rejects the rows that 0.4.0 wrote in HOP's earlier order. The changelog mentions neither that nor `--trust-overrides`.
- Not tried: overrides that expire TTL state without a late record, a node's failure during the search, and Avro with a registry.
