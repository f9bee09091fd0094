"""Sends requests to the HTTP API, and writes the files that secure it."""

import contextlib
import http.client
import ssl
import subprocess
from urllib.parse import urlsplit

TOKEN = "0123456789abcdef" * 2


def create_tls_context():
    """It does not verify the server, which the test has started."""
    context = ssl.create_default_context()
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    return context


def send_request(url, method, path, body=None, headers=None):
    """Returns the status and the body."""
    address = urlsplit(url)
    if address.scheme == "https":
        context = create_tls_context()
        connection = http.client.HTTPSConnection(address.hostname, address.port, timeout=60, context=context)
    else:
        connection = http.client.HTTPConnection(address.hostname, address.port, timeout=60)
    with contextlib.closing(connection):
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.read().decode()


def write_token(path, token=TOKEN):
    path.write_text(token + "\n")
    return ["--token-file", path]


def write_certificate(directory):
    """Writes certificate.pem and key.pem for 127.0.0.1, and returns the options of a node that presents them."""
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem"
    command += " -out certificate.pem"
    subject = ["-subj", "/CN=test", "-addext", "subjectAltName=IP:127.0.0.1"]
    subprocess.run(command.split() + subject, cwd=directory, check=True, capture_output=True)
    return ["--tls-certificate", "certificate.pem", "--tls-key", "key.pem"]
