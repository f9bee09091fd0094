"""Reads a store on an S3 server as docs/checkpoint-format.md describes it, with none of Lockstep's code."""

import hashlib
import hmac
import http.client
import os
import time
from collections import defaultdict
from collections.abc import Mapping
from typing import Any
from urllib.parse import quote, urlencode, urlsplit
from xml.etree import ElementTree

HEADER_SIZE = 16

# The values of a Protocol Buffers message by field number: int for varints, bytes otherwise.
Fields = defaultdict[int, list[Any]]


def read_varint(data: bytes, position: int) -> tuple[int, int]:
    """Returns the value at `position` and the position after it."""
    value = shift = 0
    while True:
        byte = data[position]
        value |= (byte & 0x7F) << shift
        position, shift = position + 1, shift + 7
        if byte < 0x80:
            return value, position


def parse_fields(data: bytes) -> Fields:
    fields: Fields = defaultdict(list)
    position = 0
    while position < len(data):
        tag, position = read_varint(data, position)
        wire_type = tag & 7
        value, position = read_varint(data, position) if wire_type in (0, 2) else ({1: 8, 5: 4}[wire_type], position)
        if wire_type == 0:
            fields[tag >> 3].append(value)
        else:
            fields[tag >> 3].append(data[position : position + value])
            position += value
    return fields


def get_number(fields: Fields, number: int) -> int:
    return int(fields[number][-1]) if fields[number] else 0


def get_signed_number(fields: Fields, number: int) -> int:
    value = get_number(fields, number)
    return (value >> 1) ^ -(value & 1)


def get_bytes(fields: Fields, number: int) -> bytes:
    return bytes(fields[number][-1]) if fields[number] else b""


def get_packed_numbers(fields: Fields, number: int) -> list[int]:
    data, position, values = get_bytes(fields, number), 0, []
    while position < len(data):
        value, position = read_varint(data, position)
        values.append(value)
    return values


class StoreReader:
    """Takes the endpoint and the credentials from the same variables as Lockstep. Not thread-safe."""

    def __init__(self, location: str) -> None:
        self._bucket, _, prefix = location.removeprefix("s3://").partition("/")
        self._prefix = prefix.strip("/") + "/" if prefix else ""
        endpoint = urlsplit(os.environ["AWS_ENDPOINT_URL_S3"])
        connection_type = http.client.HTTPSConnection if endpoint.scheme == "https" else http.client.HTTPConnection
        self._host = endpoint.netloc
        self._connection = connection_type(endpoint.netloc, timeout=60)

    def read_object(self, key: str) -> bytes | None:
        """Returns None if the object does not exist."""
        return self._send_request(self._prefix + key, {})

    def read_message(self, key: str) -> Fields | None:
        """Returns None if the object does not exist."""
        body = self.read_object(key)
        return None if body is None else parse_fields(body[HEADER_SIZE:])

    def read_deleted_message(self, key: str) -> Fields | None:
        """Returns the last version of the object, or None if the bucket has kept none."""
        page = ElementTree.fromstring(self._send_request("", {"versions": "", "prefix": self._prefix + key}) or b"")
        if (version_id := page.findtext("{*}Version/{*}VersionId")) is None:
            return None
        body = self._send_request(self._prefix + key, {"versionId": version_id})
        return None if body is None else parse_fields(body[HEADER_SIZE:])

    def enable_versioning(self) -> None:
        """Makes a bucket of MinIO keep the deleted objects, except for the store's parts."""
        exclusion = f"<ExcludedPrefixes><Prefix>{self._prefix}parts/</Prefix></ExcludedPrefixes>"
        body = f"<VersioningConfiguration><Status>Enabled</Status>{exclusion}</VersioningConfiguration>"
        self._send_request("", {"versioning": ""}, "PUT", body.encode())

    def list_objects(self, prefix: str = "") -> dict[str, int]:
        """Returns the sizes by key."""
        query = {"list-type": "2", "prefix": self._prefix + prefix}
        sizes = {}
        while True:
            page = ElementTree.fromstring(self._send_request("", query) or b"")
            for entry in page.iterfind("{*}Contents"):
                sizes[entry.findtext("{*}Key", "").removeprefix(self._prefix)] = int(entry.findtext("{*}Size", ""))
            query["continuation-token"] = page.findtext("{*}NextContinuationToken", "")
            if not query["continuation-token"]:
                return sizes

    def _send_request(
        self, key: str, query: Mapping[str, str], method: str = "GET", payload: bytes = b""
    ) -> bytes | None:
        path, query_text = quote(f"/{self._bucket}/{key}"), urlencode(sorted(query.items()), quote_via=quote)
        self._connection.request(
            method, f"{path}?{query_text}", payload, self._sign_request(method, path, query_text, payload)
        )
        response = self._connection.getresponse()
        body = response.read()
        if response.status not in (200, 404):
            raise RuntimeError(f"{method} {path} failed with HTTP status {response.status}")
        return body if response.status == 200 else None

    def _sign_request(self, method: str, path: str, query_text: str, payload: bytes) -> dict[str, str]:
        """Returns the headers of AWS Signature Version 4."""
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        payload_hash = hashlib.sha256(payload).hexdigest()
        headers = {"host": self._host, "x-amz-content-sha256": payload_hash, "x-amz-date": timestamp}
        header_lines, header_names = "".join(f"{name}:{value}\n" for name, value in headers.items()), ";".join(headers)
        request = "\n".join([method, path, query_text, header_lines, header_names, payload_hash])
        scope = f"{timestamp[:8]}/{os.environ.get('AWS_REGION', 'us-east-1')}/s3/aws4_request"
        signed_text = f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"
        digest = f"AWS4{os.environ['AWS_SECRET_ACCESS_KEY']}".encode()
        for text in [*scope.split("/"), signed_text]:
            digest = hmac.digest(digest, text.encode(), "sha256")
        credential = f"{os.environ['AWS_ACCESS_KEY_ID']}/{scope}"
        signature = f"Credential={credential}, SignedHeaders={header_names}, Signature={digest.hex()}"
        return headers | {"authorization": f"AWS4-HMAC-SHA256 {signature}"}
