# Bug 278: nested sinks on S3 lose a file that 0.2.0 had begun to publish

Found by the tester of upgrades and connectors. It is the rest of bug 230. Commit 6cdd2df has it; 256570b fails the job instead (bug 98).

**How it showed.** Release 0.2.0 writes `results` by partition and `results/dt=monday` through a second table, and is killed after both
commit log entries but before the part files. In 3 of 4 resumes on MinIO, and in 2 of the 3 without a proxy, the job exited with 0 and
reported 2 rows, but only one file existed. In the other it failed. A job that bug 98 has already failed fails again after the upgrade, so
it cannot make the clean stop that the changelog asks for.

**Promise.** A sink's files hold each row exactly once through any kill, and never change (FI8).

**Cause.** `_lockstep/tagged-from` starts after the commit log's last checkpoint, so both sinks choose one name for it.
`S3Store::CreateFenced` copies both contents to that key without a condition.

**Fix.** For a file of a checkpoint before the tag, both sinks race for a record in the inner directory, with a conditional create. The winner takes the
untagged name and the other the tagged one. A sink that finds other content under the untagged name does not compete. Always tagging the inner sink's file
would repeat one that 0.2.0 has written. It costs a read for each directory level of a recovered or rolled file.

That first fix failed with several S3 servers. A key's server depends on its path below the sink, so the outer sink looked for the inner one's markers on a wrong server.
`ShardedStore` now gives any `_lockstep/` directory to the first server. That alone would repeat a file of 0.2.0 if the sinks choose different servers for the name, as the
other sink cannot see it and may win the record. So each server has its own record, and only sinks that share a server compete.

**Test.** `test_nested_sinks_lose_no_file_that_the_second_release_began_to_publish` in `tests/integration/upgrades/test_upgrade_limits.py`. The test
of bug 230 is its control.
It now demands both files and exit status 0, also if 0.2.0 has written either. It fails at 6cdd2df.
`test_nested_sinks_on_several_servers_finish_the_publication_of_the_second_release` has two servers. Its store `colliding-sinks` is the same job, recorded again until the key
of the outer sink's file hashed to the second server, and fails at 652afa5. The test places the objects on the servers itself.
