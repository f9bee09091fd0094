"""The death of a relay of the control tree costs the cluster only that node."""

import contextlib

from cluster_client import start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from live_job import write_live_job
from server_process import wait_until

NODE_COUNT = 24
RELAY_INDEX = 10
CHILD_INDEXES = range(11, 15)


def test_children_of_a_dead_relay_remain_members(tmp_path):
    write_live_job(tmp_path / "job.sql")
    with contextlib.ExitStack() as stack:
        nodes = [stack.enter_context(start_node(tmp_path)) for _ in range(NODE_COUNT)]
        wait_for_nodes(tmp_path, NODE_COUNT)
        submit_job(tmp_path, "job.sql")
        wait_for_checkpoints(tmp_path, "job", 3)
        node_ids = [member["id"] for member in wait_for_nodes(tmp_path, NODE_COUNT)]

        def find_node(index):
            return next(node for node in nodes if f"node {node_ids[index]} (process" in node.read_log())

        leader = find_node(0)
        log_offset = len(leader.read_log())
        find_node(RELAY_INDEX).process.kill()
        wait_until(lambda: "leading" in leader.read_log()[log_offset:], "the next view")
        exclusion_log = leader.read_log()[log_offset:].partition("leading")[0]
        assert [index for index in CHILD_INDEXES if f"without node {node_ids[index]}" in exclusion_log] == []
        wait_for_checkpoints(tmp_path, "job", 3)
