"""The status page in Chromium while nodes, brokers and producers fail."""

import json
import re
import signal
import socket
from contextlib import ExitStack
from urllib.parse import urlsplit

import pytest
from api_requests import TOKEN, send_request, write_token
from browser_page import browser, locate_figure, page
from cluster_client import get_status, start_cluster, start_node, submit_job, wait_for_nodes
from event_jobs import UNION_QUERY, write_two_table_job
from kafka_jobs import create_topic, get_table_options, write_job
from live_job import write_live_job
from lockstep_command import run_lockstep
from outage_jobs import produce_events, run_interruptible_proxy
from playwright.sync_api import expect
from server_process import wait_until

__all__ = ["browser", "page"]  # Fixtures.

BID_COLUMNS = "bidder_id BIGINT, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time"
GENERATOR = {"connector": "vireo-generator", "scale": "0.0002", "partitions": 2}
COUNT_QUERY = (
    "SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) "
    "GROUP BY window_start, window_end"
)
pytestmark = pytest.mark.xdist_group("status_page_faults")


def start_nodes(stack, directory, node_count):
    """Returns the process of the leader, which nothing replaces, and its API."""
    leader = stack.enter_context(start_node(directory))
    url = wait_for_nodes(directory, 1)[0]["api_url"]
    for _ in range(node_count - 1):
        stack.enter_context(start_node(directory))
    wait_for_nodes(directory, node_count)
    return leader.process, url


def test_node_is_ready_once_the_status_lists_it(tmp_path):
    with start_node(tmp_path) as node:
        node.wait_until(lambda: "its API at" in node.read_log(), "the address of the API")
        url = re.search(r"its API at (\S+)", node.read_log())[1]
        node.wait_until(lambda: json.loads(send_request(url, "GET", "/api/v1/status")[1]).get("nodes"), "a listed node")
        assert send_request(url, "GET", "/readyz")[0] == 200


def test_paused_leader_is_out_of_date_before_the_request_times_out(page, tmp_path):
    with ExitStack() as stack:
        process, url = start_nodes(stack, tmp_path, 1)
        page.goto(url)
        expect(page.locator("#nodes .badge")).to_have_text(["leader"])
        process.send_signal(signal.SIGSTOP)
        expect(page.locator("#connection")).to_contain_text("slow to respond. The figures are out of date")
        process.send_signal(signal.SIGCONT)
        assert [send_request(url, "GET", path)[0] for path in ("/livez", "/readyz")] == [200, 200]
        expect(page.locator("#connection")).to_be_hidden()


def test_deposed_leader_does_not_report_its_old_state(tmp_path):
    with ExitStack() as stack:
        process, url = start_nodes(stack, tmp_path, 1)
        process.send_signal(signal.SIGSTOP)
        successor = stack.enter_context(start_node(tmp_path))
        successor.wait_until(lambda: "leading 1 node" in successor.read_log(), "a new term")
        connections = [
            stack.enter_context(socket.create_connection(("127.0.0.1", urlsplit(url).port))) for _ in range(4)
        ]
        for connection in connections:
            connection.sendall(b"GET /api/v1/status HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
        process.send_signal(signal.SIGCONT)
        assert {int(connection.recv(1024).split()[1]) for connection in connections} <= {307, 503}


def test_paused_input_is_not_blamed_on_the_source(page, kafka, driver, tmp_path):
    source = GENERATOR | {"real-time": "true", "duration": "600 s"}
    sink = get_table_options(kafka, create_topic(driver), "PROXY")
    # The input pauses after 64 checkpoints with output.
    write_job(tmp_path, source, sink, BID_COLUMNS, "row_count BIGINT", COUNT_QUERY.replace("'1'", "'0.1'"))
    with run_interruptible_proxy(kafka) as is_down, start_node(tmp_path):
        page.goto(wait_for_nodes(tmp_path, 1)[0]["api_url"])
        submit_job(tmp_path, "job.sql")
        expect(page).to_have_title("job: running · Lockstep")
        is_down.set()
        wait_until(lambda: get_status(tmp_path, "job")["attempt"]["blocked_seconds"] > 1, "paused input")
        expect(page.locator("#watermarks")).to_contain_text("The input is paused")
        expect(page.locator("#watermarks")).not_to_contain_text(re.compile("partition|producer"))
        expect(locate_figure(page, "Unread input")).to_have_text(re.compile("^[1-9]"))
        expect(page).to_have_title("job: degraded · Lockstep")
        assert "paused for unpublished output" in run_lockstep(tmp_path, "status").stdout


def test_job_is_stalled_only_if_all_partitions_are_idle(page, kafka, driver, tmp_path):
    topics = [create_topic(driver), create_topic(driver)]
    options = [get_table_options(kafka, topic) | {"scan.watermark.idle-timeout": "1 s"} for topic in topics]
    write_two_table_job(tmp_path, *options, {"results": UNION_QUERY})
    for topic, seconds in zip(topics, (5, 15), strict=True):
        produce_events(driver, topic, [0], [seconds])
    with start_cluster(tmp_path, 2):
        page.goto(wait_for_nodes(tmp_path, 2)[0]["api_url"])
        submit_job(tmp_path, "job.sql")
        expect(page).to_have_title("job: stalled · Lockstep")
        expect(page.locator("#watermarks p")).to_have_text([re.compile("4, unchanged.*Every partition is idle")] * 2)
        assert "every partition is idle" in run_lockstep(tmp_path, "status").stdout
        times = iter(range(16, 10_000))

        def is_running_after_an_event():
            produce_events(driver, topics[0], [0], [next(times)])
            return page.title() == "job: running · Lockstep" and page.locator("#watermarks p").count() == 1

        wait_until(is_running_after_an_event, "the state running, with one idle table")


def test_unreachable_node_shows_no_figures_of_another_job(page, tmp_path):
    with ExitStack() as stack:
        process, url = start_nodes(stack, tmp_path, 1)
        for name in ("first", "second"):
            write_live_job(tmp_path / f"{name}.sql", output=name)
            submit_job(tmp_path, f"{name}.sql")
        page.goto(url + "/#first")
        expect(page.locator("#query-card")).to_be_visible()
        process.kill()
        expect(page.locator("#connection")).to_contain_text("Cannot read the status")
        page.locator("#jobs a", has_text="second").click()
        for section_id in ("job", "graph-card", "checkpoint-card", "query-card"):
            expect(page.locator(f"#{section_id}")).to_be_hidden()


def test_page_leaves_a_leader_that_is_not_replaced(page, tmp_path):
    with ExitStack() as stack:
        process, url = start_nodes(stack, tmp_path, 3)
        page.goto(url)
        expect(page.locator("#nodes .badge")).to_have_count(3)
        process.kill()
        expect(page.locator("#nodes")).to_contain_text("lost at")
        expect(page).to_have_url(wait_for_nodes(tmp_path, 2)[0]["api_url"] + "/")
        expect(page.locator("#connection")).to_be_hidden()


def test_page_says_why_it_asks_for_the_token_again(page, tmp_path):
    options = write_token(tmp_path / "token")

    def sign_in():
        page.get_by_label("Cluster token").fill(TOKEN)
        page.get_by_role("button", name="Sign in").click()

    with start_cluster(tmp_path, 2, *options):
        leader, follower = wait_for_nodes(tmp_path, 2, *options)
        page.goto(follower["api_url"])
        expect(page.locator("#login")).to_be_visible()
        expect(page.get_by_text("sign in again")).to_be_hidden()
        sign_in()
        expect(page).to_have_url(leader["api_url"] + "/")
        expect(page.get_by_text("sign in again")).to_be_visible()
        sign_in()
        expect(page.locator("#nodes .badge")).to_have_text(["leader", "follower"])


def test_axis_and_graph_labels_are_exact(page, tmp_path):
    (tmp_path / "input").write_text('{"a]b": 1, "event_time": "2025-01-01 00:00:00"}\n')
    source = {"connector": "filesystem", "path": "input", "format": "json"}
    columns = BID_COLUMNS.replace("bidder_id", "`a]b`")
    write_job(tmp_path, source, {"connector": "blackhole"}, columns, "row_count BIGINT", COUNT_QUERY + ", `a]b`")
    samples = [
        {"time": 1000 * index, "attempt_id": 1, "input_events": 3 * index, "busy_ms": 25 * index, "blocked_ms": 0}
        for index in range(3)
    ]
    page.route("**/history", lambda route: route.fulfill(json={"samples": samples, "checkpoints": [], "time": 3000}))
    with start_node(tmp_path):
        submit_job(tmp_path, "job.sql", "--wait")
        page.goto(wait_for_nodes(tmp_path, 1)[0]["api_url"])
        for title, expected_ticks in (("Load", ["0", "0.015", "0.03"]), ("Throughput", ["0/s", "1.5/s", "3/s"])):
            expect(page.get_by_role("img", name=title).locator("line + text")).to_have_text(expected_ticks)
        expect(page.locator("#graph .step.accent")).to_have_text("TUMBLE(1 s) a]b")
