# Bug 455: the status listed a node that was not yet a member

**Symptom.** `test_paused_leader_is_out_of_date_before_the_request_times_out` sometimes got 503 from `/readyz` after SIGCONT.

**Cause.** Not the pause, which was the first guess: the failing node's log had no line "leading 1 node(s)". A new leader waits for other nodes to join
before it announces its first view. Meanwhile the status already listed it, although `/readyz` requires a view. The test paused it in that interval.

**Fix.** The status lists no node before the term's first view.

**Test.** `test_node_is_ready_once_the_status_lists_it` in `test_status_page_faults.py`.
