# Bugs 664, 579 and 476: the nodes' clocks had no second opinion

The second tester of the fixes of timing and starts found 664, the tester of the core under faults 579, and the simulator [476](bug-475-clock-error-and-output-order.md).

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 664 | One of two nodes was 30 minutes ahead, and a producer 20 minutes. Every key with a TTL of 10 minutes expired: 12 rows for 6 ids. | Two clocks cannot show which is wrong, and the upper one decided what is in the future. | The store's time, clamped between the two, decides. |
| 579 | After a resume under a leader with another clock, an idle timeout waited twice the clocks' difference. | The downtime was the difference of two leaders' clocks. | Each clamps its clock to the store's time. |
| 476 | With all nodes 5 s behind, a stateless query wrote a backlog with up to 14 s of disorder. | The newer timestamps counted as in the future. | The later of the median and the store's time decides, and [a broker's timestamp needs neither](bug-681-slow-clock-ignores-append-times.md). |

`StartStoreClock` reads the `Date` header of an S3 response, or touches the store's directory and reads its modification time, which an NFS server sets. It extrapolates that with the monotonic clock.

| Option, on paper | Why not |
|---|---|
| The lower of two clocks | One slow node would have every timestamp ignored. |
| Accept a timestamp that agrees with the upper clock at its arrival | A backlog has no arrival times. |
| Ask the broker | Kafka tells its time only in the response to a write. |
| Let the store raise the lower middle clock too, or outvote the nodes on a producer's timestamp | A fast store, which may share a node's machine, would expire state. |

**Cost.** One request to the store for each node and minute. NFS was not tried.

**What remains of 476.** With `CreateTime`, the store can be as far behind as the nodes, as a local directory is. All that the job can observe is then the same as with right clocks and producers that are ahead, whose timestamps must be ignored.

**Tests.** `test_one_fast_clock_of_three_expires_no_state[True-20]`, `test_idle_timeout_applies_after_a_resume_under_a_leader_with_another_clock` and `simulation_slow_clocks`, in which 100 of 100 schedules pass.
With the store 5 s behind too, 92 do, and `test_output_keeps_its_order_when_all_clocks_are_seconds_behind[-5000]` is expected to fail. The two real tests shift a process's clock and not the file system's, which stands for a store on another machine.
