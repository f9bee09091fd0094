# Bug 296: a request of 300 KB occupies an API thread for about a minute

Found by the tester of the leads. Commits 256570b and 6cdd2df have it.

**How it showed.** `POST /api/v1/jobs` with an array of 100,000 empty objects took 45 s and over 60 s on a busy machine. With as
many empty arrays or numbers, it is refused in about 0.1 s. A running job continued.

**Promise.** A body of up to 16 MiB is parsed, and an invalid one gets the status 400 (MO3).

**Cause.** `ParseSubmission` limits the depth with a parser callback. The probable cause is that nlohmann/json then searches the
parent array for a discarded value at the end of each object; no profile was taken.

**Test.** `test_a_submission_with_many_objects_is_refused` in `tests/integration/memory/test_operating_limits.py`.

**Fix.** The callback refuses a body with more than 1,000 keys, values and brackets. A valid submission has at most 18. That also bounds the
memory of the parsed body.
