"""A client without the token, or another local user, gets a bounded share of a node and cannot act through it."""

import contextlib
import json
import os
import resource
import signal
import socket
import ssl
import subprocess
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from api_requests import TOKEN, create_tls_context, send_request, write_token
from cluster_client import get_status, start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from live_job import write_live_job
from server_process import wait_until

JSON_TYPE = {"Content-Type": "application/json"}
MAX_GROWTH_BYTES = 64 << 20
OTHER_USER_ID = 65533

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can open a socket as another user")


@pytest.fixture
def secured_node(tmp_path):
    """The process, the member document and the client's options of a node with a token."""
    options = write_token(tmp_path / "token")
    with start_node(tmp_path, *options) as node:
        yield node, wait_for_nodes(tmp_path, 1, *options)[0], options


def get_peak_rss_bytes(node):
    return int(Path(f"/proc/{node.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) << 10


def get_port(member, key):
    return int(member[key].rpartition(":")[2])


def connect_with_tls(member):
    connection = socket.create_connection(("127.0.0.1", get_port(member, "api_url")), timeout=30)
    return create_tls_context().wrap_socket(connection)


@pytest.mark.parametrize("chunk", [b"a:b\r\n" * 200_000, b"a" * 1_000_000], ids=["many_lines", "one_line"])
def test_headers_are_limited(secured_node, chunk):
    node, member, _ = secured_node
    initial_bytes = get_peak_rss_bytes(node)
    with connect_with_tls(member) as connection:
        connection.sendall(b"GET /livez HTTP/1.1\r\n" + chunk)
        with contextlib.suppress(OSError):
            for _ in range(100 if b"\n" not in chunk else 10):
                connection.sendall(chunk)
        assert get_peak_rss_bytes(node) - initial_bytes < MAX_GROWTH_BYTES
    assert send_request(member["api_url"], "GET", "/livez", headers={"Cookie": "a" * 40_000})[0] == 431


@pytest.mark.parametrize("port_key", ["address", "api_url"])
def test_idle_connections_take_bounded_memory_and_keep_nobody_out(secured_node, port_key, tmp_path):
    node, member, options = secured_node
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    initial_bytes = get_peak_rss_bytes(node)
    with contextlib.ExitStack() as stack:
        for _ in range(3000):
            stack.enter_context(socket.create_connection(("127.0.0.1", get_port(member, port_key)), timeout=30))
        with start_node(tmp_path, *options):
            wait_for_nodes(tmp_path, 2, *options)
        assert get_peak_rss_bytes(node) - initial_bytes < MAX_GROWTH_BYTES


@pytest.mark.parametrize(
    "prefix",
    [
        b"GET /livez HTTP/1.1\r\n",
        b"GET /livez HTTP/1.1\r\na: b\n\n",
        b"POST /healthz HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 1000000\r\n\r\n",
    ],
    ids=["headers", "bare_line_feeds", "body"],
)
def test_slow_clients_block_no_request(secured_node, prefix, tmp_path):
    _, member, options = secured_node
    connections = []
    is_done = threading.Event()

    def send_header_lines():
        while not is_done.wait(0.5):
            for connection in list(connections):
                with contextlib.suppress(OSError):
                    connection.sendall(b"a: b\r\n")

    with contextlib.ExitStack() as stack:
        sender = threading.Thread(target=send_header_lines)
        sender.start()
        stack.callback(lambda: [connection.close() for connection in connections])
        stack.callback(sender.join)
        stack.callback(is_done.set)
        for _ in range(40):
            connection = connect_with_tls(member)
            connection.sendall(prefix)
            connections.append(connection)
        assert send_request(member["api_url"], "GET", "/livez")[0] == 200
        assert get_status(tmp_path, *options)["jobs"] == []


def test_headers_have_one_deadline(secured_node):
    with connect_with_tls(secured_node[1]) as connection, pytest.raises((ConnectionError, ssl.SSLError)):
        connection.sendall(b"GET /livez HTTP/1.1\r\n")
        for _ in range(120):
            connection.sendall(b"a: b\r\n")
            time.sleep(0.5)


def test_authenticated_client_may_expect_continue(secured_node):
    body = b'{"name": "a"}'
    with connect_with_tls(secured_node[1]) as connection, connection.makefile("rb") as response:
        headers = f"Authorization: Bearer {TOKEN}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
        connection.sendall(f"POST /api/v1/jobs HTTP/1.1\r\n{headers}\r\nExpect: 100-continue\r\n\r\n".encode())
        assert response.readline() + response.readline() == b"HTTP/1.1 100 Continue\r\n\r\n"
        connection.sendall(body)
        assert b"field 'sql' is required" in response.read()


def request_as_other_user(url, *arguments):
    """Returns the HTTP status."""
    command = ["curl", "--silent", "--noproxy", "*", "--output", os.devnull, "--write-out", "%{http_code}", url]
    return int(subprocess.check_output([*command, *arguments], user=OTHER_USER_ID, cwd="/"))


def connect_as_other_user(port):
    os.seteuid(OTHER_USER_ID)
    try:
        connection = socket.socket()
    finally:
        os.seteuid(0)
    connection.settimeout(30)
    connection.connect(("127.0.0.1", port))
    return connection


@needs_root
def test_other_user_gets_only_probes_and_metrics(tmp_path):
    write_live_job(tmp_path / "live.sql")
    body = json.dumps({"name": "live", "sql": (tmp_path / "live.sql").read_text()})
    with start_node(tmp_path):
        url = wait_for_nodes(tmp_path, 1)[0]["api_url"]
        for path in ["/api/v1/jobs", "/api/v1/dry-run", "/api/v1/jobs/live/stop"]:
            assert request_as_other_user(url + path, "--json", body) == 403
        assert request_as_other_user(url + "/api/v1/status", "--header", ":authenticated: true") == 403
        for path in ["/livez", "/healthz", "/metrics", "/metrics/cluster"]:
            assert request_as_other_user(url + path) == 200
        assert get_status(tmp_path)["jobs"] == []
        assert send_request(url, "POST", "/api/v1/jobs", body, JSON_TYPE)[0] == 202


@needs_root
def test_closed_socket_of_another_user_is_not_taken_for_root(tmp_path):
    """The kernel reports user 0 for a socket that its process has closed."""
    write_live_job(tmp_path / "live.sql")
    body = json.dumps({"name": "other", "sql": (tmp_path / "live.sql").read_text()})
    headers = f"Host: localhost\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
    with start_node(tmp_path) as node:
        url = wait_for_nodes(tmp_path, 1)[0]["api_url"]
        node.process.send_signal(signal.SIGSTOP)
        with connect_as_other_user(urlsplit(url).port) as connection:
            connection.sendall(f"POST /api/v1/jobs HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode())
        node.process.send_signal(signal.SIGCONT)
        submit_job(tmp_path, "live.sql")
        wait_for_checkpoints(tmp_path, "live", 2)
        assert [job["name"] for job in get_status(tmp_path)["jobs"]] == ["live"]


@needs_root
def test_other_user_cannot_act_as_a_node(tmp_path):
    with start_node(tmp_path) as node:
        with connect_as_other_user(get_port(wait_for_nodes(tmp_path, 1)[0], "address")) as connection:
            assert connection.recv(1) == b""
        wait_until(lambda: f"user {OTHER_USER_ID} is neither" in node.read_log(), "the warning")
