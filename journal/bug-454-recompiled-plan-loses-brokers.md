# Bug 454: a job's second attempt needed a bootstrap server

**Symptom.** After the only bootstrap server had stopped, a new partition restarted the job, which then read nothing and logged
"Connection refused". `test_partitions_are_listed_without_the_only_bootstrap_server` first failed on an overloaded machine, so load was
the first guess. That was wrong: it failed again by itself, and passed on 776b9b40.

**Cause.** A node keeps its compiled plan while the `JobSpec` is unchanged. The first checkpoint adds `sink_locations` to the spec, so the next
attempt compiled another plan, whose new connectors knew only the bootstrap servers. `lockstep run` hid that while all plans of a process
shared one set of connectors. Since plans are stored, each has its own, as it always had on a cluster.

**Fix.** The comparison omits `sink_locations`, the only field that checkpoints change.

**Rejected.** A list of known brokers for the whole process, by bootstrap servers. After a host name has moved to another Kafka cluster, a newly
submitted job could read the old one.

**Tests.** That test and `test_cluster_recovers_without_the_only_bootstrap_server` in `test_partition_listing.py`.
