# Bug 412: values that become NULL are not reported

**How it showed.** With `ignore-parse-errors`, every price of a file was invalid and became NULL. The job ended with "0 malformed" and no warning.

**Cause.** Only a record that lost rows was reported.

**Fix.** The JSON and CSV parsers count each replacement. The record gets an entry of the kind `nulled`, and the partition's total is saved with its position.
The JSON fast path already declined such records. The CSV one now does too, so only the parser reports.

| Question | Choice |
|---|---|
| Reuse the kind `partial`? | No. It promises that rows or text were ignored. A record that is both stays `partial`, with `nulled_values`. |
| An empty CSV field of a numeric column | Not counted. It holds no value, and the option is a common way to read it as NULL. Counting would copy most such files into the trail. |
| Missing CSV fields | Counted, because a wrong delimiter shows only in that way. |

**Cost.** None for valid records. One with an invalid value takes the plain parser, and up to 4 KiB in the trail.

**Tests.** `test_nulled_values.py`. The decoder fuzzer compares each record's count between the fast and the plain path.
