"""The status page in Chromium, against nodes that the tests start on loopback."""

import base64
import hashlib
import os
import re
import signal
import threading
from contextlib import ExitStack

import pytest
from api_requests import TOKEN, send_request, write_certificate, write_token
from browser_page import browser as browser
from browser_page import locate_figure
from browser_page import page as page
from cluster_client import get_status, start_cluster, start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from fault_proxies import run_kafka_proxy
from kafka_driver import Message
from kafka_jobs import consume_ids, create_topic, get_table_options, make_messages, write_job
from live_job import write_live_job
from lockstep_command import FAILED_STATUS, PROJECT_ROOT, run_lockstep
from playwright.sync_api import expect
from server_process import wait_until

MARKUP = "<img src=x onerror=alert(1)>"
MISSING = "\N{EN DASH}"
pytestmark = pytest.mark.xdist_group("browser")


def kill_node(cluster, node):
    os.kill(cluster.find_node_process_id(node["id"]), signal.SIGKILL)


def test_page_shows_a_running_job(page, tmp_path):
    write_live_job(tmp_path / "live.sql")
    with start_cluster(tmp_path, 2) as cluster:
        leader_url, follower_url = (node["api_url"] for node in wait_for_nodes(tmp_path, 2))
        page.goto(follower_url)
        expect(page).to_have_url(leader_url + "/")
        expect(page.locator("#no-jobs")).to_be_visible()
        expect(page.locator("#nodes .badge")).to_have_text(["leader", "follower"])

        submit_job(tmp_path, "live.sql")
        expect(page).to_have_title("live: running · Lockstep")
        holder_pattern = r"The watermark of bid is 2025-01-01 00:0.*, held by partition [0-7].* for [\d.]+ m?s"
        expect(page.locator("#watermarks")).to_contain_text(re.compile(holder_pattern))
        expect(page.locator(".legend").first).to_have_text(re.compile(r"events [1-9]"))
        expect(page.locator("#charts svg").nth(1).locator(".series-line.second").first).to_be_attached()
        expect(page.locator("#checkpoints tbody tr").first).to_be_visible()

        page.locator("#graph .step", has_text="scores").hover()
        expect(page.locator("#graph-detail")).to_have_text("Write scores")
        expect(page.locator("#graph .step.selected")).to_have_text(["bid", "TUMBLE(1 s) bidder_id", "scores"])

        sink_cells = page.locator("#queries td:first-child")
        for expected_sinks in (["scores", "users"], ["users", "scores"]):
            page.get_by_role("button", name="Sink").click()
            expect(sink_cells).to_have_text(expected_sinks)
        page.get_by_label("Filter by sink").fill("sco")
        expect(sink_cells).to_have_text(["scores"])

        cluster.stop()
        expect(page.locator("#connection")).to_contain_text("Cannot read the status")
        expect(page.locator("#connection")).to_contain_text("The figures are out of date")
        expect(page.locator("#jobs .badge")).to_have_text(["unknown"])
        expect(page.locator("#job")).to_have_css("filter", "grayscale(1)")


def test_page_follows_the_leader_and_lists_lost_nodes(page, tmp_path):
    write_live_job(tmp_path / "live.sql")
    with start_cluster(tmp_path, 3) as cluster:
        old_leader = wait_for_nodes(tmp_path, 3)[0]
        submit_job(tmp_path, "live.sql")
        page.goto(old_leader["api_url"])
        expect(page).to_have_title("live: running · Lockstep")

        kill_node(cluster, old_leader)
        expect(page.locator("#nodes tr", has_text=old_leader["address"])).to_contain_text(re.compile(r"lost at \d\d:"))
        leader, follower, _ = wait_for_nodes(tmp_path, 3)
        expect(page).to_have_url(leader["api_url"] + "/#live")
        expect(page).to_have_title("live: running · Lockstep")
        expect(page.locator("#connection")).to_be_hidden()

        kill_node(cluster, follower)
        expect(page.locator("#nodes tr", has_text=follower["address"])).to_contain_text("lost at")
        assert f"lost node {follower['id']}" in run_lockstep(tmp_path, "status").stdout

        expect(page.locator(".legend").first).to_have_text(re.compile(r"events [1-9]"))
        run_lockstep(tmp_path, "stop", "live")
        expect(page.locator(".legend").first).to_have_text(f"events {MISSING}")
        expect(locate_figure(page, "Events per second")).to_have_text(MISSING)


def test_failed_job_stays_on_the_page_through_a_leader_change(page, kafka, driver, tmp_path):
    topic = create_topic(driver)
    driver.produce(topic, make_messages(range(7)))
    write_job(tmp_path, get_table_options(kafka, topic))
    write_live_job(tmp_path / "live.sql")
    with start_cluster(tmp_path, 2) as cluster:
        leader = wait_for_nodes(tmp_path, 2)[0]
        submit_job(tmp_path, "job.sql")
        submit_job(tmp_path, "live.sql")
        page.goto(leader["api_url"])
        expect(locate_figure(page, "Output rows")).to_have_text("7")
        driver.produce(topic, [Message("not JSON")])
        expect(page).to_have_title("job: failed · Lockstep")

        kill_node(cluster, leader)
        expect(page.locator("#nodes")).to_contain_text("lost at")
        expect(page.locator("#job-error")).to_contain_text("offset 7")
        expect(locate_figure(page, "Output rows")).to_have_text("7")
        expect(locate_figure(page, "Unread input")).to_have_text("1")

        page.goto(page.url.replace("#job", "#missing"))
        expect(page.locator("#unknown-job")).to_have_text("No such job: the cluster has no job 'missing'.")
        expect(page.locator("#job")).to_be_hidden()
        expect(page.locator("#failed-jobs")).to_have_text("Job job has failed.")


def test_stall_time_and_backlog_outlast_attempts(page, kafka, driver, tmp_path):
    topic = create_topic(driver, 2)
    write_job(
        tmp_path,
        get_table_options(kafka, topic),
        source_columns="id INT, event_time AS TO_TIMESTAMP_LTZ(id, 3), WATERMARK FOR event_time AS event_time",
        sink_columns="row_count BIGINT",
        query="SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) "
        "GROUP BY window_start, window_end",
    )

    def get_stall_seconds():
        attempt = get_status(tmp_path, "job")["attempt"] or {"watermark_holders": []}
        return max((holder["stalled_seconds"] for holder in attempt["watermark_holders"]), default=0)

    def count_accounted_records():
        job = get_status(tmp_path, "job")
        return job.get("input_events", 0) + (job.get("unread_records") or 0)

    with start_cluster(tmp_path, 2) as cluster:
        page.goto(wait_for_nodes(tmp_path, 2)[0]["api_url"])
        driver.produce(topic, make_messages(range(100), 2))
        submit_job(tmp_path, "job.sql")
        wait_for_checkpoints(tmp_path, "job", 5)
        driver.produce(topic, make_messages(range(100, 18_000)))
        wait_until(lambda: count_accounted_records() == 18_000, "every record to be checkpointed or in the backlog")
        expect(page).to_have_title("job: stalled · Lockstep")

        for node_index in (1, 0):
            node = wait_for_nodes(tmp_path, 2)[node_index]
            previous_seconds = get_stall_seconds()
            kill_node(cluster, node)
            expect(page.locator("#nodes tr", has_text=node["address"])).to_contain_text("lost at")
            wait_for_nodes(tmp_path, 2)
            wait_for_checkpoints(tmp_path, "job", 20)
            assert get_stall_seconds() > previous_seconds >= 10

        run_lockstep(tmp_path, "stop", "job")
        driver.produce(topic, make_messages(range(18_000, 20_000)))
        wait_until(lambda: count_accounted_records() == 20_000, "the backlog of the stopped job")
        unread_count = get_status(tmp_path, "job")["unread_records"]
        assert unread_count >= 2000
        assert f"unread {unread_count} records" in run_lockstep(tmp_path, "status").stdout
        metrics = send_request(wait_for_nodes(tmp_path, 2)[0]["api_url"], "GET", "/metrics")[1]
        assert f'lockstep_job_unread_records{{job_name="job"}} {unread_count}\n' in metrics
        expect(locate_figure(page, "Unread input")).to_have_text(re.compile(r"[\d.]+K"))


def test_page_warns_of_a_sink_whose_broker_hangs(page, kafka, driver, tmp_path):
    is_responding = threading.Event()
    is_responding.set()
    source_topic, sink_topic = create_topic(driver), create_topic(driver)
    write_job(tmp_path, get_table_options(kafka, source_topic), get_table_options(kafka, sink_topic, "PROXY"))
    with ExitStack() as stack:
        stack.enter_context(run_kafka_proxy(kafka, lambda _key, _frame, forward: is_responding.wait() and forward()))
        stack.callback(is_responding.set)
        stack.enter_context(start_node(tmp_path))
        page.goto(wait_for_nodes(tmp_path, 1)[0]["api_url"])
        submit_job(tmp_path, "job.sql")
        expect(page.locator("#jobs .badge.good")).to_have_text("running")

        is_responding.clear()
        driver.produce(source_topic, make_messages(range(10)))
        expect(page.locator("#warnings")).to_have_text(
            re.compile(r"Sink results: output is unpublished for \d+ s: .*127\.0\.0\.1")
        )
        expect(page.locator("#jobs .badge.warning")).to_have_text("degraded")
        assert "warning: table 'results': output is unpublished" in run_lockstep(tmp_path, "status").stdout

        is_responding.set()
        expect(page.locator("#jobs .badge.good")).to_have_text("running")
        wait_until(lambda: consume_ids(driver, sink_topic) == list(range(10)), "the output")


def test_live_example_has_its_nominal_rate_and_a_current_watermark(page, tmp_path):
    with start_node(tmp_path):
        page.goto(wait_for_nodes(tmp_path, 1)[0]["api_url"])
        run_lockstep(tmp_path, "submit", PROJECT_ROOT / "examples/live/job.sql")
        expect(locate_figure(page, "Events per second")).to_have_text(re.compile(r"^(3\.[89]\d?|4|4\.[01]\d?)K"))
        expect(page.locator(".legend").nth(1)).to_have_text(re.compile(r"watermark [\d.]+ s"))
        expect(page.locator("#watermarks .good")).to_be_visible()


def test_names_and_errors_stay_text(page, tmp_path):
    (tmp_path / "events.csv").write_text(f"{MARKUP}\n")
    (tmp_path / "job.sql").write_text(f"""
        CREATE TABLE `a{MARKUP}` (id INT) WITH ('connector' = 'filesystem', 'path' = 'events.csv', 'format' = 'csv');
        CREATE TABLE `b{MARKUP}` (id INT) WITH ('connector' = 'blackhole');
        INSERT INTO `b{MARKUP}` SELECT id FROM `a{MARKUP}`;""")
    with start_node(tmp_path):
        url = wait_for_nodes(tmp_path, 1)[0]["api_url"]
        submit_job(tmp_path, "job.sql", "--wait", expected_status=FAILED_STATUS)
        page.goto(url)
        expect(page.locator("#job-error")).to_contain_text(f"'{MARKUP}'")
        expect(page.locator("#queries td").first).to_have_text(f"b{MARKUP}")
        expect(page.locator("#graph .step")).to_have_text([f"a{MARKUP}", f"b{MARKUP}"])
        expect(page.locator("main img")).to_have_count(0)


@pytest.mark.parametrize("has_certificate", [False, True])
def test_page_asks_for_the_token(has_certificate, page, tmp_path):
    options = write_token(tmp_path / "token")
    node_options = write_certificate(tmp_path) if has_certificate else []
    client_options = ["--tls-ca", "certificate.pem"] if has_certificate else []
    with start_node(tmp_path, *options, *node_options) as node:
        url = wait_for_nodes(tmp_path, 1, *options, *client_options)[0]["api_url"]
        session = page.context.new_cdp_session(page)
        session.send("Network.enable")
        page.goto(url)
        certificate = base64.b64decode(session.send("Network.getCertificate", {"origin": url})["tableNames"][0])
        assert (hashlib.sha256(certificate).hexdigest() in node.read_log()) != has_certificate
        for token, expected_message in (("wrong é", "The cluster refused that token."), (TOKEN, "")):
            page.get_by_label("Cluster token").fill(token)
            page.get_by_role("button", name="Sign in").click()
            expect(page.locator("#connection")).to_have_text(expected_message)
        page.reload()
        expect(page.locator("#nodes .badge")).to_have_text(["leader"])
        assert TOKEN not in page.url
