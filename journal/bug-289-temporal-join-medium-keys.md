# Bug 289: a temporal join with 80 waiting versions for each key exceeds the memory limit

Found by the tester of upgrades and connectors. It is the rest of bug 272. Commits 256570b and 6cdd2df have it.

**How it showed.** The job of bug 272 has 400,000 versions and a limit of 128 MiB. With 5,003 keys its peak RSS is 213 MiB (183 MiB at
256570b), and with its heap capped at 160 MiB it ends with `std::bad_alloc`. With 1,009 keys it is 171 MiB (207 MiB), and with 307 it is 175
MiB (199 MiB). Each figure is from one run. Both commits give the same rows.

**Promise.** The RSS stays within 25% of the limit. `docs/memory.md` excepts the versions of one key, which are about 10 KB here, and a key
is hot only from 256 versions on.

**Cause.** The join checked its size only after a step of thousands of rows, which loaded nearly every spilled key. Loading built a `Row` for each
version, and spilling one string of all of them.

**Fix.** It also checks after each 1,024 rows of one side, loads straight into columns, and spills a MiB at a time. With a capped heap the three jobs
now finish, at 115, 120 and 119 MiB. That with 1,009 keys takes 26 CPU-seconds instead of 12, and that with 5,003 no more than before. The case `20011`, which
failed in one of six runs at 6cdd2df, fell from 131 to 114 MiB.

**Test.** The case `5003` of `test_temporal_join_with_many_versions_of_many_keys_stays_within_the_limit` in
`tests/integration/memory/test_resource_bounds.py`.
