# Bug 620: the suggested skip entry does not match an object in a bucket such as `data`

Found by the tester of the connectors.

**How it showed.** The job suggested `s3://data/bids.json:1@577d2b00`, and failed again with it.

**Cause.** An entry writes a byte as `//` and two hexadecimal digits, on the assumption that no name contains `//`. A location does, and a key can.

**Fix.** The scheme is neither escaped nor unescaped, and any other slash that would start an escape is escaped.

**Cost.** None.

**Test.** `tests/formats/record_skips_test.cpp`, which also formats and parses 10,000 seeded names.
