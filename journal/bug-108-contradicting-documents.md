# Bug 108: the documents contradict each other

**Found by** the tester who listed the promises: twenty pairs of statements that cannot both hold.

**Cause.** Pages repeated facts of other pages, and changes rewrote only one copy. Nothing checked the heading part of a link, or the
fields of the API.

**Fix.** Each pair is settled by what the product does.

| Subject | Settled as |
|---|---|
| An empty CSV message | Malformed (`csv_parser.cpp`). The changelog of 0.2.0 had described it under `ignore-parse-errors`. |
| Format options; the order of queries | operations.md had the rules of 0.1.0. It now points to changing-jobs.md. |
| `--batch-size` | An average, also in `--help`. |
| "Harmless" options | They change no saved state, but some decide the fate of later records. The page says which. |
| Success files | They follow every row that is not late. |
| Outages and lateness | The strong statement stays. What still breaks it is bug 34. |
| Overrides of punctual input | The list of other causes lacked a quiet table and the end of a bounded one. |
| Wrong event times | As in Flink, apart from the maximum lead. |
| Independence of queries | See below. |
| Recovery within 10 s | The strong statement stays. What breaks it is bug 106. |
| A dead process | Noticed at once; from 17 nodes on the restart waits 2.5 s (`kReplacementTimeout`). |
| A broker outage at the start | Fails only a job that has never started (`kFirstStartTimeout`). |
| `SUM(DISTINCT x)` | The specification was wrong and the product right: Flink refuses it in HOP only. Two cases now record CUMULATE and SESSION. |
| State that must fit in memory | The README links to the whole list. |
| Adding a query | The steps name the gap, and the link leads to a heading. |
| Fields of a submission | Both are documented. |
| A stop's timeout; skipped records; the version | Earlier fixes had already settled these. |

In five pairs the narrower statement won, because the behaviour is intended. Success files and the decoding of files follow Flink. The
maximum lead keeps rows that Flink loses, and the two overrides record a decision so that it can be replayed. At a first start, an
outage cannot be told from a wrong address.

**Independence of queries** was checked for this. A CSV file with the lines `x,1`, a blank one and `y,2` was
run on Flink's own file connector. `SELECT a` alone gives three rows. In a statement set with `SELECT b`, Flink merges the two scans and
fails with "2 fields expected but was 1". So Flink decodes a file once for all queries too, and decoding it for each query would break
the equality with Flink. equality.md now names this exception.

**Tests.** `test_manual_has_every_field_of_a_submission` was an expected failure, and the new `test_linked_headings_exist` failed on
migration.md. The other pairs are prose, which no test checks. The fix costs nothing at run time.
