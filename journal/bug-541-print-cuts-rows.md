# Bug 541: `print` on several nodes cuts rows in a pipe

**Found by** the tester of SQL: with `run --nodes 3 | consumer`, up to 2,494 of 300,000 rows had no valid line.

**Cause.** Each node wrote a whole segment at once. The nodes inherit one pipe, which interleaves writes of more than `PIPE_BUF` bytes.

| Option | Decision |
|---|---|
| Write whole lines, up to `PIPE_BUF` bytes at a time. | Not enough: a longer row is still cut. |
| Relay the rows through the parent process. | Rejected: a segment counts as printed once it is written, and separately started nodes have no parent. |
| Such writes, each under a record lock on the stream. | Chosen. A killed node loses its lock, and can cut only a row of over 4 KiB. |

**Cost.** Three system calls for each 4 KiB; not measured. A node that is paused within a write holds up the other nodes' printing until it continues or ends.

**Test.** `test_several_nodes_print_whole_rows`, with short rows and with rows of 100 KB. Both fail with 0.4.0.
