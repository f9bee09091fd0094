"""Runs one MinIO server of a cluster benchmark, and computes the digests of the output that it holds."""

import argparse
import functools
import hashlib
import hmac
import http.client
import json
import os
import re
import subprocess
import time
import urllib.parse
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from xml.etree import ElementTree

from machine_records import SAMPLE_PERIOD_SECONDS, RecordWriter, sample_process
from sink_digests import SinkDigests

BUCKET = "lockstep"
REGION = "us-east-1"
KEYS_PER_TASK = 16


def run_store(arguments: argparse.Namespace) -> None:
    (arguments.directory / BUCKET).mkdir(parents=True, exist_ok=True)
    environment = {
        "HOME": str(arguments.directory.parent),
        "MINIO_ROOT_USER": os.environ["AWS_ACCESS_KEY_ID"],
        "MINIO_ROOT_PASSWORD": os.environ["AWS_SECRET_ACCESS_KEY"],
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
        "MINIO_CI_CD": "on",  # Allows the root file system.
        "MINIO_PROMETHEUS_AUTH_TYPE": "public",
        "MINIO_SCANNER_SPEED": "slowest",
        "MINIO_API_DELETE_CLEANUP_INTERVAL": "20s",
        "MINIO_API_REQUESTS_MAX": "4096",
        "GOGC": "400",
        "GOMEMLIMIT": "2GiB",
    }
    records = RecordWriter(arguments.records / f"store-{arguments.address}.jsonl")
    command = [arguments.minio, "server", "--quiet", "--address", arguments.address, arguments.directory]
    server = subprocess.Popen(command, env=environment)
    try:
        while server.poll() is None:
            time.sleep(SAMPLE_PERIOD_SECONDS)
            with suppress(OSError):
                records.write("sample", requests=count_requests(arguments.address), **sample_process(server.pid))
    finally:
        server.kill()


def count_requests(address: str) -> int:
    connection = http.client.HTTPConnection(address, timeout=SAMPLE_PERIOD_SECONDS)
    connection.request("GET", "/minio/metrics/v3/api/requests")
    metrics = connection.getresponse().read().decode()
    return round(sum(map(float, re.findall(r"^minio_api_requests_total\S* (\S+)$", metrics, re.MULTILINE))))


def send_signed_get(connection: http.client.HTTPConnection, key: str, parameters: dict[str, str]) -> bytes:
    path = urllib.parse.quote(f"/{BUCKET}/{key}")
    query = urllib.parse.urlencode(sorted(parameters.items()), quote_via=urllib.parse.quote)
    date = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    host = f"{connection.host}:{connection.port}"
    headers = {"host": host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": date}
    names = ";".join(headers)
    lines = ["GET", path, query, *(f"{name}:{value}" for name, value in headers.items()), "", names, "UNSIGNED-PAYLOAD"]
    scope = f"{date[:8]}/{REGION}/s3/aws4_request"
    text = "\n".join(["AWS4-HMAC-SHA256", date, scope, hashlib.sha256("\n".join(lines).encode()).hexdigest()])
    signature = f"AWS4{os.environ['AWS_SECRET_ACCESS_KEY']}".encode()
    for message in [*scope.split("/"), text]:
        signature = hmac.digest(signature, message.encode(), "sha256")
    credential = f"Credential={os.environ['AWS_ACCESS_KEY_ID']}/{scope}"
    headers["authorization"] = f"AWS4-HMAC-SHA256 {credential}, SignedHeaders={names}, Signature={signature.hex()}"
    connection.request("GET", f"{path}?{query}", headers=headers)
    response = connection.getresponse()
    body = response.read()
    if response.status != http.HTTPStatus.OK:
        raise RuntimeError(f"GET {path} on {host} returned status {response.status}")
    return body


def list_keys(connection: http.client.HTTPConnection, prefix: str) -> Iterator[str]:
    parameters = {"list-type": "2", "prefix": prefix}
    while True:
        page = ElementTree.fromstring(send_signed_get(connection, "", parameters))
        yield from (key.text or "" for key in page.iterfind("{*}Contents/{*}Key"))
        if not (token := page.findtext("{*}NextContinuationToken")):
            return
        parameters["continuation-token"] = token


def digest_objects(address: str, sample_divisor: int, keys: list[str]) -> SinkDigests:
    connection = http.client.HTTPConnection(address)
    digests = SinkDigests(sample_divisor)
    for key in keys:
        digests.add_file(key.split("/")[-2], send_signed_get(connection, key, {}))
    return digests


def digest_store(arguments: argparse.Namespace) -> None:
    keys = list_keys(http.client.HTTPConnection(arguments.address), f"{arguments.name}/output/")
    file_keys = [key for key in keys if key.rpartition("/")[2].startswith("part-")]
    key_lists = [file_keys[index : index + KEYS_PER_TASK] for index in range(0, len(file_keys), KEYS_PER_TASK)]
    digests = SinkDigests()
    with ProcessPoolExecutor() as executor:
        for result in executor.map(functools.partial(digest_objects, arguments.address, arguments.sample), key_lists):
            digests.add_digests(result)
    arguments.records.mkdir(parents=True, exist_ok=True)
    (arguments.records / f"digests-{arguments.address}.json").write_text(json.dumps(digests.sinks))
