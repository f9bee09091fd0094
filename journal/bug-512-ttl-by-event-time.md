# Bug 512: a plain table's rows expired by their event times

It shares its fix and its tests with [bug 511](bug-511-ttl-clock.md), which describes it.

## What remains, in jobs of release 0.4.0

If the topic already had a record, the stored rows of the plain table keep their event times as stamps, and expire that much early. No fix was built:

| Option, on paper | Why not |
|---|---|
| Restamp them with the topic's first timestamp | The checkpoint lacks it, and that record may have expired. A deduplication of a union does not know which table a key came from. |
| Pause the TTL clock at the upgrade | The topic's own rows would outlive their TTL, which gives other wrong rows. |

It ends one TTL after the upgrade. `test_rows_that_were_stamped_with_their_event_times_live_for_a_whole_ttl` shows it on a recorded store, and is expected to fail.
