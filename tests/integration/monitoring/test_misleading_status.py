"""Figures and states that `status` reports wrongly, or not at all."""

import re

import pytest
from cluster_client import get_status, start_node, wait_for_checkpoints, wait_for_nodes
from known_bugs import mark_known_bug
from live_edit_jobs import start_job, submit_edit, wait_for_window, wait_while_running
from lockstep_command import run_lockstep
from server_process import find_free_port, wait_until
from tumble_jobs import EventTopic, declare_sink, format_insert

pytestmark = pytest.mark.xdist_group("misleading_status")


@mark_known_bug(604, is_deterministic=False)
def test_output_rows_do_not_fall_when_a_query_is_removed(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    sql = topic.declare_table() + declare_sink("totals") + format_insert("totals")
    topic.produce_seconds(range(15))
    with start_job(tmp_path, sql + declare_sink("removed") + format_insert("removed"), node_count=1):
        wait_while_running(tmp_path, lambda status: status["output_rows"] == 2, "2 output rows")
        submit_edit(tmp_path, sql)
        wait_for_checkpoints(tmp_path, "job", 3)
        assert get_status(tmp_path, "job")["output_rows"] == 2


@mark_known_bug(605)
def test_status_shows_a_gap_that_holds_a_marker(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    tables = topic.declare_table() + declare_sink("totals")
    topic.produce_seconds(range(15))
    with start_job(tmp_path, tables + format_insert("totals"), node_count=1):
        wait_for_window(tmp_path, "totals", 0)
        edited_sql = tables + format_insert("totals", total="SUM(2 * price)")
        assert "gap" in submit_edit(tmp_path, edited_sql, "--open-windows", "discard")
        topic.produce_seconds(range(15, 35))
        wait_for_window(tmp_path, "totals", 20)
        assert re.search(r"\bgaps?\b", run_lockstep(tmp_path, "status", "job").stdout, re.IGNORECASE)


@mark_known_bug(606, is_deterministic=False)
def test_a_restarted_address_is_not_listed_as_lost(tmp_path):
    address = f"127.0.0.1:{find_free_port()}"
    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        with start_node(tmp_path, "--listen", address):
            wait_for_nodes(tmp_path, 2)
        wait_until(lambda: get_status(tmp_path)["lost_nodes"], "the loss of the node")
        with start_node(tmp_path, "--listen", address):
            wait_for_nodes(tmp_path, 2)
            assert address not in [node["address"] for node in get_status(tmp_path)["lost_nodes"]]
