# Bug 109: tests were removed with the code that passed them

**Found by** the tester who read the project's records. **Reviewed by** the reviewer of the changed tests, who made none of these changes.

| Removed | Verdict |
|---|---|
| Four RSS cases, with heap paging (72785b5) | The removal hid a regression. Since 80e5d22 they are back with their event counts and the same cap, as expected failures of bug 89. |
| Both `LiveOutlierTest` cases, with the outlier rule of topics (82b4d74) | The removal hid [bug 35](bug-035-live-outliers.md). The file is back without a difference, and its four instances pass. |
| `OutlierEvidenceTest` (061466e) | Nothing was lost. Each of its four cases has a counterpart in `LookaheadWindowTest`. Three have the same input, and the fourth tests both sides of today's rule, 8 of 16 rows. |

What remains is bug 89 itself. The other changed tests are in [bug 110](bug-110-unreviewed-test-changes.md).
