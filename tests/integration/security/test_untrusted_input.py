"""Servers outside a configured trust store, and records with control characters."""

import http.server
import json
import os
import shutil
import ssl
import subprocess
import threading

import pytest
from cluster_client import start_cluster, start_node, wait_for_nodes
from kafka_cluster import create_certificate
from kafka_jobs import FILE_SINK, create_topic, get_table_options, write_job
from lockstep_command import BINARY, FAILED_STATUS, run_lockstep
from server_process import wait_until

FILE_SOURCE = {"connector": "filesystem", "path": "events.json", "format": "json"}


class DenyingHandler(http.server.BaseHTTPRequestHandler):
    def deny_request(self):
        self.server.request_count += 1
        self.send_error(403)

    do_GET = do_HEAD = do_POST = do_PUT = deny_request  # noqa: N815


@pytest.fixture
def server(tmp_path):
    """Has the certificate public.crt, which is the only one in the directory `system`."""
    for name in ("public", "private"):
        create_certificate(tmp_path, name)
    (tmp_path / "system").mkdir()
    shutil.copy(tmp_path / "public.crt", tmp_path / "system")
    subprocess.run(["openssl", "rehash", tmp_path / "system"], check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "public.pem")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), DenyingHandler) as server:
        server.socket, server.request_count = context.wrap_socket(server.socket, server_side=True), 0
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def check_trust(directory, server, is_trusted, *options, environment=None):
    """Runs the job with the directory `system` as the system's authorities, until it reaches or rejects the server."""
    namespace = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*namespace, "true"]).returncode != 0:
        pytest.skip("this user cannot create a mount namespace")
    script = 'mount --bind system /etc/ssl/certs && exec "$@"'
    command = [*namespace, "sh", "-c", script, "sh", BINARY, "run", "job.sql", *options]
    log_path = directory / "log"
    with (
        log_path.open("wb") as log,
        subprocess.Popen(command, cwd=directory, env=os.environ | (environment or {}), stderr=log) as process,
    ):
        try:
            wait_until(lambda: server.request_count or "certificate" in log_path.read_text(), "a handshake")
        finally:
            process.kill()
    assert (server.request_count > 0) == is_trusted, log_path.read_text()


@pytest.mark.parametrize("authority", ["public", "private"])
def test_a_ca_bundle_replaces_the_authorities_of_the_system(authority, server, tmp_path):
    (tmp_path / "events.json").write_text('{"id": 1}\n')
    write_job(tmp_path, FILE_SOURCE)
    environment = {
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test",
        "AWS_REGION": "us-east-1",
        "AWS_ENDPOINT_URL_S3": f"https://127.0.0.1:{server.server_port}",
        "AWS_CA_BUNDLE": f"{authority}.crt",
    }
    check_trust(tmp_path, server, authority == "public", "--store", "s3://bucket/store", environment=environment)


@pytest.mark.parametrize("authority", ["public", "private"])
def test_the_trust_store_of_a_registry_replaces_the_authorities_of_the_system(
    authority, server, kafka, driver, tmp_path
):
    (tmp_path / "events.json").write_text('{"id": 1}\n')
    sink = get_table_options(kafka, create_topic(driver)) | {
        "format": "avro-confluent",
        "avro-confluent.url": f"https://127.0.0.1:{server.server_port}",
        "avro-confluent.ssl.truststore.location": tmp_path / f"{authority}.crt",
    }
    check_trust(write_job(tmp_path, FILE_SOURCE, sink), server, authority == "public")


def test_the_trust_store_of_a_registry_starts_at_the_directory_of_the_job(server, kafka, driver, tmp_path):
    (tmp_path / "events.json").write_text('{"id": 1}\n')
    sink = get_table_options(kafka, create_topic(driver)) | {
        "format": "avro-confluent",
        "avro-confluent.url": f"https://127.0.0.1:{server.server_port}",
        "avro-confluent.ssl.truststore.location": "public.crt",
    }
    write_job(tmp_path, FILE_SOURCE, sink)
    store = ("--store", tmp_path / "store")
    (tmp_path / "node").mkdir()
    with start_node(tmp_path / "node", *store):
        wait_for_nodes(tmp_path, 1, *store)
        result = run_lockstep(tmp_path, "submit", "job.sql", "--wait", *store, expected_status=FAILED_STATUS)
    assert "HTTP status 403" in result.stderr


def test_a_record_neither_controls_the_terminal_nor_forges_a_log_line(tmp_path):
    forged_line = "[2027-01-01 00:00:00.000] [lockstep] [info] forged"
    (tmp_path / "events.json").write_text(json.dumps({"id": f"\x1b[2K\x9b2K\r\n{forged_line}\n"}) + "\n")
    write_job(tmp_path, FILE_SOURCE, source_columns="id STRING", query="SELECT CAST(id AS INT) FROM events")
    with start_cluster(tmp_path, 1) as cluster:
        wait_for_nodes(tmp_path, 1)
        outputs = [run_lockstep(tmp_path, "submit", "job.sql", "--wait", expected_status=FAILED_STATUS).stderr]
        cluster.wait_until(lambda: "forged" in cluster.read_log(), "the logged failure")
        outputs += [run_lockstep(tmp_path, "status", "job").stdout, cluster.read_log()]
    write_job(
        tmp_path, FILE_SOURCE, {"connector": "blackhole"}, "id STRING", query="SELECT CAST(id AS INT) FROM events"
    )
    outputs.append(run_lockstep(tmp_path, "run", "job.sql", "--store", "other", expected_status=FAILED_STATUS).stderr)
    for output in outputs:
        assert "'?[2K?2K?\n" in output and forged_line in output
        assert forged_line not in output.splitlines()


def test_a_differing_row_is_printable(tmp_path):
    (tmp_path / "events.json").write_text(json.dumps({"s": "x\x1b[2J\x9b2J\nverified: 1 row\n"}) + "\n")
    write_job(tmp_path, FILE_SOURCE, FILE_SINK | {"format": "csv"}, "s STRING", "s STRING")
    run_lockstep(tmp_path, "run", "job.sql")
    shutil.copytree(tmp_path / "output", tmp_path / "expected")
    for path in tmp_path.glob("output/results/part-*"):
        path.write_text("")
    for arguments in (["verify", "job.sql"], ["diff", "expected", "output"]):
        output = run_lockstep(tmp_path, *arguments, expected_status=1).stdout
        assert "x?[2J?2J" in output and "\nverified" not in output
