# Bug 457: turning `real-time` off changed a generator's rows

**Symptom.** `real-time` counts as a harmless option, but one restore that turned it off had other rows than the reference. To trace it, jobs were killed after 9 s in real time
and resumed without it, with 1 and 8 partitions in each order. All four in watermark order equalled the reference. None of the four in append order did, and `verify` accepted the two with 8 partitions.

**Cause.** In real time, a record's timestamp is its wall time. The shift followed the option, so after the edit all timestamps fell back by two years and the rest of the input was one tick.

**A wrong guess.** The outlier rule also follows the option, and was the first suspect. At the default threshold it finds nothing. At 1 ms it does change the rows of 8 partitions in watermark order.

| Option | Decision |
|---|---|
| Make `real-time` a fixed option | Rejected: finishing a paced job at full speed is documented and useful. |
| Take the shift from the partition's descriptor, which has the wall time of a start in real time | Chosen. The timestamps are then a function of the stored partition. |
| Apply the outlier rule of files in real time too | Rejected: `HasDeterministicOutliers` also says that a table is live, and the rule would change the rows of stored jobs. |
| Fail the resume if the option changes with a threshold below the default | Chosen for that rare case. |
