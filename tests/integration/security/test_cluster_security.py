"""Tokens, TLS, secrets, cross-origin requests and malformed frames, against nodes that the tests start on loopback."""

import json
import random
import socket
import struct
from pathlib import Path

import pytest
from api_requests import TOKEN, send_request, write_certificate, write_token
from cluster_client import get_status, start_cluster, start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from known_bugs import mark_known_bug
from live_job import write_live_job
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, run_lockstep
from refusable_jobs import run_for_status
from server_process import find_free_port
from store_contents import read_store_bytes, read_stored_plans

SECRET = "correct-horse-battery"
JSON_TYPE = {"Content-Type": "application/json"}
SECRET_JOB = """
CREATE TABLE events (id INT) WITH (
  'connector' = 'kafka', 'topic' = 'events', 'format' = 'json', 'scan.startup.mode' = 'earliest-offset',
  'properties.bootstrap.servers' = '127.0.0.1:{port}', 'properties.security.protocol' = 'SASL_PLAINTEXT',
  'properties.sasl.mechanism' = 'PLAIN',
  'properties.sasl.jaas.config' =
    'org.apache.kafka.common.security.plain.PlainLoginModule required username="user" password="{password}";');
CREATE TABLE results (id INT) WITH ('connector' = 'blackhole');
INSERT INTO results SELECT id FROM events;
"""


def encode_chunk(payload, channel=0, message_size=None, chunk_size=None):
    return struct.pack("<QII", channel, message_size or len(payload), chunk_size or len(payload)) + payload


def encode_hello(node_id):
    return encode_chunk(b"\x08\x01\x11" + struct.pack("<Q", 7) + b"\x21" + struct.pack("<Q", int(node_id, 16)))


def is_closed_after(address, payload):
    host, port = address.split(":")
    with socket.create_connection((host, int(port)), timeout=5) as connection:
        try:
            connection.sendall(payload)
            while connection.recv(4096):  # A TLS alert may come first.
                pass
        except ConnectionError:
            return True
        except TimeoutError:
            return False
        return True


def list_listening_hosts(process_id):
    """Returns the local hosts of the process's listening TCP sockets, in the hexadecimal form of /proc."""
    targets = {str(path.resolve()).rpartition("/")[2] for path in Path(f"/proc/{process_id}/fd").iterdir()}
    sockets = [line.split() for path in Path("/proc/net").glob("tcp*") for line in path.read_text().splitlines()]
    return [fields[1].split(":")[0] for fields in sockets if fields[3] == "0A" and f"socket:[{fields[9]}]" in targets]


def test_ports_bind_to_loopback_by_default(tmp_path):
    with start_node(tmp_path) as node:
        wait_for_nodes(tmp_path, 1)
        assert list_listening_hosts(node.process.pid) == ["0100007F", "0100007F"]


@pytest.mark.parametrize("option", ["--listen", "--api"])
def test_other_address_than_loopback_needs_a_token(option, tmp_path):
    error = run_lockstep(tmp_path, "node", option, "0.0.0.0:0", expected_status=REFUSED_STATUS).stderr
    assert "needs a cluster token" in error


def test_short_token_is_refused(tmp_path):
    options = write_token(tmp_path / "token", "short")
    assert "at least 32" in run_lockstep(tmp_path, "node", *options, expected_status=REFUSED_STATUS).stderr


def test_token_admits_nodes_and_clients(tmp_path):
    options = write_token(tmp_path / "token")
    wrong_options = write_token(tmp_path / "wrong-token", TOKEN.upper())
    write_live_job(tmp_path / "live.sql")
    with start_cluster(tmp_path, 2, *options) as cluster:
        leader = wait_for_nodes(tmp_path, 2, *options)[0]
        submit_job(tmp_path, "live.sql", *options)
        wait_for_checkpoints(tmp_path, "live", 2, *options)

        url = leader["api_url"]
        assert url.startswith("https://")
        assert send_request(url, "GET", "/healthz")[0] == 200
        for token, expected_status in (("", 401), (TOKEN.upper(), 401), (TOKEN, 200)):
            headers = {"Authorization": f"Bearer {token}"}
            assert send_request(url, "GET", "/api/v1/status", headers=headers)[0] == expected_status
        assert "LOCKSTEP_TOKEN" in run_lockstep(tmp_path, "status", expected_status=REFUSED_STATUS).stderr
        assert "TLS" in run_lockstep(tmp_path, "status", *wrong_options, expected_status=FAILED_STATUS).stderr

        with start_node(tmp_path, *wrong_options):
            cluster.wait_until(lambda: "TLS failed" in cluster.read_log(), "the wrong token to be noticed")
            assert len(get_status(tmp_path, *options)["nodes"]) == 2
        assert is_closed_after(leader["address"], encode_hello(leader["id"]))
        assert TOKEN not in cluster.read_log()


def test_api_presents_a_given_certificate(tmp_path):
    options = write_token(tmp_path / "token")
    with start_node(tmp_path, *options, *write_certificate(tmp_path)):
        wait_for_nodes(tmp_path, 1, *options, "--tls-ca", "certificate.pem")
        assert "--tls-ca" in run_lockstep(tmp_path, "status", *options, expected_status=FAILED_STATUS).stderr


def test_web_page_cannot_submit_a_job(tmp_path):
    write_live_job(tmp_path / "live.sql")
    body = json.dumps({"name": "live", "sql": (tmp_path / "live.sql").read_text()})
    with start_node(tmp_path):
        url = wait_for_nodes(tmp_path, 1)[0]["api_url"]
        for headers, expected_status in [
            (JSON_TYPE | {"Origin": "https://example.com"}, 403),
            (JSON_TYPE | {"Origin": "null"}, 403),
            (JSON_TYPE | {"Origin": "http://127.0.0.1:1"}, 403),
            (JSON_TYPE | {"Host": "example.com", "Origin": "http://example.com"}, 403),
            ({"Content-Type": "text/plain"}, 415),
            (JSON_TYPE | {"Content-Encoding": "gzip"}, 411),
        ]:
            assert send_request(url, "POST", "/api/v1/jobs", body, headers)[0] == expected_status
        assert get_status(tmp_path)["jobs"] == []
        assert send_request(url, "POST", "/api/v1/jobs", body, JSON_TYPE | {"Origin": url})[0] == 202


def test_malformed_api_requests_are_refused(tmp_path):
    with start_node(tmp_path):
        url = wait_for_nodes(tmp_path, 1)[0]["api_url"]
        for body in ["", "[]", "{", "[" * 100_000, '{"name": 1}', '{"name": "a"}', '{"name": "a", "sql": "x", "b": 1}']:
            assert send_request(url, "POST", "/api/v1/jobs", body, JSON_TYPE)[0] == 400
        assert send_request(url, "POST", "/api/v1/jobs", " " * (17 << 20), JSON_TYPE)[0] == 413
        assert send_request(url, "GET", "/api/v1/jobs/%ff")[0] == 404
        assert get_status(tmp_path)["jobs"] == []


def test_malformed_frames_do_not_disturb_a_job(tmp_path):
    generator = random.Random(1)
    write_live_job(tmp_path / "live.sql")
    with start_cluster(tmp_path, 2) as cluster:
        nodes = wait_for_nodes(tmp_path, 2)
        submit_job(tmp_path, "live.sql")
        wait_for_checkpoints(tmp_path, "live", 1)
        for node in nodes:
            hello = encode_hello(node["id"])
            oversized_chunk = encode_chunk(b"x", message_size=0xFFFFFFFF)
            garbage_messages = b"".join(
                encode_chunk(generator.randbytes(generator.randrange(1, 40)), channel=generator.randrange(20))
                for _ in range(300)
            )
            for payload in [
                b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n",
                encode_chunk(b"x", message_size=2000, chunk_size=2000),
                encode_chunk(b"\xff\xff\xff"),
                encode_chunk(b"frame", channel=5),
                encode_hello("1"),
                hello + oversized_chunk,
                hello + encode_chunk(b"x", channel=5, message_size=0xFFFFFFFF, chunk_size=0xFFFFFFFF),
                hello + encode_chunk(b"xx", message_size=1),
                hello + garbage_messages + oversized_chunk,
            ]:
                assert is_closed_after(node["address"], payload)
        wait_for_checkpoints(tmp_path, "live", 2)
        assert "will be replaced" not in cluster.read_log()
        assert get_status(tmp_path, "live")["state"] == "running"


@pytest.mark.parametrize(
    ("prefix", "expected_status"),
    [
        (f"SET 's3.secret-key' = {SECRET};", REFUSED_STATUS),
        (f"SET 'metrics.url' = 'http://ops@example.com:a/{SECRET}@127.0.0.1';", REFUSED_STATUS),
        (f"-- 'properties.ssl.key.password' =\n--   '{SECRET}'\n", 0),
        (f"/* The login is {SECRET}. */ CREATE VIEW unused COMMENT '{SECRET}' AS SELECT * FROM bid;", 0),
    ],
)
def test_secret_in_other_syntax_or_in_a_comment_is_not_stored(prefix, expected_status, tmp_path):
    write_live_job(tmp_path / "live.sql")
    sql = (tmp_path / "live.sql").read_text().replace("EXECUTE STATEMENT", prefix + "EXECUTE STATEMENT")
    (tmp_path / "live.sql").write_text(sql)
    with start_node(tmp_path):
        assert SECRET not in submit_job(tmp_path, "live.sql", expected_status=expected_status).stderr
    assert SECRET.encode() not in read_store_bytes(tmp_path)


def test_secrets_reach_neither_store_nor_log(tmp_path):
    port = find_free_port()  # Nothing listens there, so the job keeps failing to start.
    for name, password in (("literal", SECRET), ("variable", "${env:KAFKA_PASSWORD}")):
        (tmp_path / f"{name}.sql").write_text(SECRET_JOB.format(port=port, password=password))
    with start_cluster(tmp_path, 1, "--log-level", "debug", environment={"KAFKA_PASSWORD": SECRET}) as cluster:
        texts = [submit_job(tmp_path, "literal.sql", expected_status=REFUSED_STATUS).stderr]
        assert "${env:NAME}" in texts[0]
        submit_job(tmp_path, "variable.sql")
        cluster.wait_until(lambda: get_status(tmp_path, "variable")["error"], "a connection error")
        texts += [json.dumps(get_status(tmp_path)), cluster.read_log()]
    texts.append(read_store_bytes(tmp_path).decode(errors="replace"))
    assert b"${env:KAFKA_PASSWORD}" in read_stored_plans(tmp_path)[0]
    assert not any(SECRET in text for text in texts)


@mark_known_bug(72)
def test_secret_under_an_unsuspicious_key_is_not_stored(tmp_path):
    """No query reads the table with that key."""
    write_live_job(tmp_path / "job.sql")
    table = f"""CREATE TABLE unused (id INT) WITH ('connector' = 'kafka', 'topic' = 'unused', 'format' = 'json',
        'properties.bootstrap.servers' = '127.0.0.1:{find_free_port()}', 'properties.login.pin' = '{SECRET}');"""
    (tmp_path / "job.sql").write_text(table + (tmp_path / "job.sql").read_text())
    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        assert run_for_status(tmp_path, "submit", "job.sql") in (0, REFUSED_STATUS)
    assert SECRET.encode() not in read_store_bytes(tmp_path)
