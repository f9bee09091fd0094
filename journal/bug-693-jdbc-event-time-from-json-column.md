# Bug 693: a `jdbc` source fails if its event time is computed from a `json` column

**Found by** the tester of the connectors. The job failed with "could not identify an ordering operator for type json".

**Cause.** The ORDER BY had the event time's columns without a cast, and a STRING can be of any type.

**Fix.** A STRING column is ordered by its text under the collation `C`, like the later keys. Rows with equal times can so have another order in a new copy than before.

**Test.** `tests/integration/postgresql/test_jdbc_json_event_time.py`.
