# Bug 289: a temporal join with 80 waiting versions for each key exceeds the memory limit

Found by the tester of upgrades and connectors. It is the rest of bug 272. Commits 256570b and 6cdd2df have it.

**How it showed.** The job of bug 272 has 400,000 versions and a limit of 128 MiB. With 5,003 keys its peak RSS is 213 MiB (183 MiB at
256570b), and with its heap capped at 160 MiB it ends with `std::bad_alloc`. With 1,009 keys it is 171 MiB (207 MiB), and with 307 it is 175
MiB (199 MiB). Each figure is from one run. Both commits give the same rows.

**Promise.** The RSS stays within 25% of the limit. `docs/memory.md` excepts the versions of one key, which are about 10 KB here, and a key
is hot only from 256 versions on.

**Cause.** Not traced. The job spills 1.4 GB for 40 MB of versions, which suggests that each epoch loads nearly all keys, since it has about
as many rows as there are keys.

**Test.** The case `5003` of `test_temporal_join_with_many_versions_of_many_keys_stays_within_the_limit` in
`tests/integration/test_resource_bounds.py`.
