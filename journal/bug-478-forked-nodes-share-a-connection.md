# Bug 478: forked nodes share a Kafka connection

In 4 of about 7,000 life-cycle sequences (seeds 84300260, 84301325, 84302501 and 84401538), a job failed just after its start with "did
not answer like a Kafka broker", three times after "malformed Kafka response". Each was `run --nodes` with 2 or 3 nodes, after an edit or a
handover. The checker reported no wrong row, but a node could parse the response to another node's request, so none can be ruled out.

My first guess was that a timeout left half a response in a pooled socket. `Exchange` closes such a socket. The cause was in the
common step: admission asks the brokers about the tables, which leaves idle sessions in the process's pool, and `run` then forks
its nodes. Each inherited the same sockets.

The invariant: only the process that opened a session uses it.

| Option | Outcome |
|---|---|
| Close the idle sessions before each fork | Not built: the command would have to know every connector's pool, and a session that is in use would remain. |
| Start the nodes with `exec` | Not built: it removes every inherited resource, but needs the configuration in a serialized form. |
| A session records its process id, and is unusable in another | Chosen. Every reuse already passes that one check. |

The pool of S3 handles was already replaced at a fork. PostgreSQL's had the same fault, found by reading and not reproduced. Its key now
includes the process id, since closing an inherited session there would also end it for the parent.

The PostgreSQL half has the test `test_forked_nodes_do_not_use_the_session_of_the_admission`, which fails with release 0.4.0.
