# Bug 392: below a cast to VARCHAR(n), REPLACE misses a surrogate from a regular expression

Found by the tester of the fixes to casts. The fix of bug 367 introduced it; release 0.2.0 is right.

**How it showed.** For the JSON string `"Ann\ud83d"`, `REPLACE(s, REGEXP_EXTRACT(s, '(n.*)', 1), '*')` in a VARCHAR(50) column is `A*` in Flink. Lockstep replaces nothing.

**Cause,** from reading the code: `ReplaceVarcharCasts` turns the outer cast into a copy, so the text is marked while the search string has `?`. A STRING column had this difference before, as part of bug 64.

**Fix.** A cast stays as in 0.2.0 if its marks would reach a call with a string that cannot be marked. Cost: a surrogate that such a REPLACE leaves in the text is `?` again, as part of bug 64.

**Test.** The case `regexp_search_string_below_varchar_cast`.
