"""Metrics, probes, alert rules and the dashboard, against nodes and a Prometheus that the tests start on loopback."""

import json
import re
import signal
import subprocess
from urllib.parse import urlencode, urlsplit

import pytest
from api_requests import TOKEN, send_request, write_token
from cluster_client import get_status, start_cluster, start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from live_job import write_live_job
from lockstep_command import PROJECT_ROOT
from server_process import ServerProcess, find_free_port, wait_until
from tool_requirements import require_program

ALERTS_PATH = PROJECT_ROOT / "deploy/prometheus/alerts.yml"
DASHBOARD_PATH = PROJECT_ROOT / "deploy/grafana/dashboard.json"
METRIC_NAME = re.compile(r"\b(?:lockstep|process)_[a-z_]+(?<!process_id)\b")
pytestmark = pytest.mark.xdist_group("monitoring")


def read_metrics(url, path="/metrics"):
    """Returns the values by name with labels."""
    status, text = send_request(url, "GET", path)
    assert status == 200, text
    samples = [line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#")]
    assert len(dict(samples)) == len(samples), "a series occurs twice"
    return {series: float(value) for series, value in samples}


def list_metric_names(url):
    return {series.split("{")[0] for series in read_metrics(url)}


@pytest.fixture(scope="module")
def node_urls(tmp_path_factory):
    """The APIs of a leader and a follower that run the job 'live'."""
    directory = tmp_path_factory.mktemp("monitoring")
    write_live_job(directory / "live.sql")
    with start_cluster(directory, 2):
        urls = [node["api_url"] for node in wait_for_nodes(directory, 2)]
        submit_job(directory, "live.sql")
        expected_names = {"lockstep_query_output_lag_seconds", "lockstep_table_watermark_lag_seconds"}
        wait_until(lambda: expected_names <= list_metric_names(urls[0]), "watermarks")
        yield urls


def test_only_the_leader_exports_jobs(node_urls):
    leader_metrics, follower_metrics = map(read_metrics, node_urls)
    assert leader_metrics["lockstep_cluster_nodes"] == 2
    assert leader_metrics['lockstep_job_state{job_name="live",state="running"}'] == 1
    assert leader_metrics['lockstep_table_slowest_partition{job_name="live",table="bid"}'] in range(8)
    assert (leader_metrics["lockstep_node_is_leader"], follower_metrics["lockstep_node_is_leader"]) == (1, 0)
    assert follower_metrics["lockstep_node_is_member"] == 1
    assert not any("job_name" in series for series in follower_metrics)
    assert send_request(node_urls[1], "GET", "/metrics/cluster")[0] == 307
    assert "lockstep_node_is_leader" not in read_metrics(node_urls[0], "/metrics/cluster")


def test_metrics_are_documented_and_all_that_are_used_exist(node_urls):
    names = list_metric_names(node_urls[0])
    assert names == set(METRIC_NAME.findall((PROJECT_ROOT / "docs/monitoring.md").read_text()))
    assert set(METRIC_NAME.findall(ALERTS_PATH.read_text() + DASHBOARD_PATH.read_text())) <= names


def test_promtool_accepts_the_metrics_and_the_alert_rules(node_urls):
    promtool = require_program("promtool")
    text = send_request(node_urls[0], "GET", "/metrics")[1]
    subprocess.run([promtool, "check", "metrics"], input=text, text=True, check=True)
    subprocess.run([promtool, "check", "rules", ALERTS_PATH], check=True)
    subprocess.run([promtool, "test", "rules", "alerts_test.yml"], cwd=ALERTS_PATH.parent, check=True)


def test_every_dashboard_query_returns_data(node_urls, tmp_path):
    targets = [urlsplit(url).netloc for url in node_urls]
    scrape_config = {"job_name": "lockstep", "scrape_interval": "2s", "static_configs": [{"targets": targets}]}
    (tmp_path / "prometheus.yml").write_text(json.dumps({"scrape_configs": [scrape_config]}))
    address = f"127.0.0.1:{find_free_port()}"
    command = [require_program("prometheus"), f"--web.listen-address={address}"]
    command += [f"--config.file={tmp_path}/prometheus.yml", f"--storage.tsdb.path={tmp_path}/data"]
    server = ServerProcess(command, tmp_path / "prometheus.log", "Server is ready")

    def has_data(expression):
        for variable, value in {"$cluster": "lockstep", "$job_name": "live", "$__rate_interval": "1m"}.items():
            expression = expression.replace(variable, value)
        status, body = send_request(f"http://{address}", "GET", "/api/v1/query?" + urlencode({"query": expression}))
        assert status == 200, body
        return json.loads(body)["data"]["result"]

    panels = json.loads(DASHBOARD_PATH.read_text())["panels"]
    server.start()
    try:
        server.wait_until_ready()
        for expression in (target["expr"] for panel in panels for target in panel.get("targets", [])):
            wait_until(lambda expression=expression: has_data(expression), f"data for {expression}")
    finally:
        server.stop()


def test_counters_and_labels_of_a_finished_job(tmp_path):
    (tmp_path / "events.csv").write_text("1\n2\nthree\n3\n")
    (tmp_path / "job.sql").write_text("""
        CREATE TABLE events (id INT)
        WITH ('connector' = 'filesystem', 'path' = 'events.csv', 'format' = 'csv', 'csv.ignore-parse-errors' = 'true');
        CREATE TABLE `a"}\\é` (id INT) WITH ('connector' = 'blackhole');
        EXECUTE STATEMENT SET BEGIN
        INSERT INTO `a"}\\é` SELECT id FROM events WHERE id > 0;
        INSERT INTO `a"}\\é` SELECT id FROM events WHERE id > 2;
        END;""")
    with start_node(tmp_path):
        url = wait_for_nodes(tmp_path, 1)[0]["api_url"]
        submit_job(tmp_path, "job.sql", "--wait")
        metrics, job = read_metrics(url), get_status(tmp_path, "job")
    row_series = 'lockstep_query_output_rows_total{{job_name="job",sink="a\\"}}\\\\é",query="{}"}}'
    assert [metrics[row_series.format(index)] for index in (0, 1)] == [3, 1]
    assert metrics['lockstep_job_state{job_name="job",state="finished"}'] == 1
    assert metrics['lockstep_job_checkpointed_events_total{job_name="job"}'] == job["input_events"] >= 3
    assert not any("lag_seconds" in series for series in metrics)


def test_node_without_a_store_is_alive_but_not_ready(tmp_path):
    with start_node(tmp_path) as node:
        url = wait_for_nodes(tmp_path, 1)[0]["api_url"]
        wait_until(lambda: send_request(url, "GET", "/readyz")[0] == 200, "readiness")
        node.process.send_signal(signal.SIGSTOP)
        (tmp_path / ".lockstep").rename(tmp_path / "moved")
        (tmp_path / ".lockstep").symlink_to(".lockstep")
        node.process.send_signal(signal.SIGCONT)
        node.wait_until(lambda: send_request(url, "GET", "/readyz")[0] == 503, "the loss of membership")
        assert send_request(url, "GET", "/livez")[0] == 200
        assert read_metrics(url)["lockstep_node_is_member"] == 0


def test_token_is_required_for_all_but_probes_and_page_files(tmp_path):
    options = write_token(tmp_path / "token")
    write_live_job(tmp_path / "live.sql")
    with start_node(tmp_path, *options):
        url = wait_for_nodes(tmp_path, 1, *options)[0]["api_url"]
        submit_job(tmp_path, "live.sql", *options)
        wait_for_checkpoints(tmp_path, "live", 1, *options)
        for path in ("/", "/main.js", "/livez", "/readyz"):
            assert send_request(url, "GET", path)[0] == 200
        job_path = "/api/v1/jobs/live"
        for path in ("/metrics", "/metrics/cluster", "/api/v1/node", f"{job_path}/plan", f"{job_path}/history"):
            assert send_request(url, "GET", path)[0] == 401
            assert send_request(url, "GET", path, headers={"Authorization": f"Bearer {TOKEN}"})[0] == 200
