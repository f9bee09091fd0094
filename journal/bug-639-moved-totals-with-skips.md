# Bug 639: with skipped results, a moved table lacks keys

Found by the tester of the fixes of restores, with a PostgreSQL table that had 29,998 of 30,000 rows. [Bug 636](bug-636-moved-sink-with-skipped-results.md) has the cause, the fix and the test.
