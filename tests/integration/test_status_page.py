"""The status page in Chromium, against nodes that the tests start on loopback."""

import base64
import hashlib
import re

import pytest
from api_requests import TOKEN, write_certificate, write_token
from cluster_client import start_cluster, start_node, submit_job, wait_for_nodes
from live_job import write_live_job
from lockstep_command import FAILED_STATUS
from playwright.sync_api import expect, sync_playwright
from tool_requirements import require_program

MARKUP = "<img src=x onerror=alert(1)>"
TIMEOUT_MS = 60_000
pytestmark = pytest.mark.xdist_group("browser")


@pytest.fixture(scope="module")
def browser():
    executable_path = require_program("chromium")
    expect.set_options(timeout=TIMEOUT_MS)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable_path, args=["--disable-gpu", "--disable-quic"])


@pytest.fixture
def page(browser):
    """Fails the test if a script throws, or if the page violates its content security policy."""
    problems = []
    with browser.new_context(ignore_https_errors=True) as context:
        context.set_default_timeout(TIMEOUT_MS)
        page = context.new_page()
        page.on("pageerror", problems.append)
        page.on("console", lambda message: "Content Security Policy" in message.text and problems.append(message.text))
        yield page
    assert not problems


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
