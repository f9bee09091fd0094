# Bug 734: a misconfigured job's failed connections counted as an outage for other jobs

**Found by** the third tester of the timing fixes. It was a regression of the fix of [bug 698](bug-698-outage-before-the-attempt.md), and is in no release.
After a job with the wrong `security.protocol` had retried for 20 s, a correct job merged the records of that time into one tick, and had 2 of 11 rows.

**Cause.** All clients of a process shared one `BrokerOutages`, by address. It also kept the failures of clients that had long ended.

**Fix.** It belongs to the `ConnectionPool`, which only clients with equal options share, and which ends with the last of them.

**Test.** `ConnectionPoolTest.SharesOutagesOnlyAmongCoexistingClientsWithEqualOptions`.
