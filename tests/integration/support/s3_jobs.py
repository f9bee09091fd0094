"""Lists, downloads and uploads the objects of a test bucket."""

import subprocess
import xml.etree.ElementTree as ElementTree
from urllib.parse import quote

from minio_server import ACCESS_KEY_ID, BUCKET, SECRET_ACCESS_KEY


def send_s3_request(minio, path, *curl_options):
    options = [*curl_options, "--silent", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3"]
    options += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--user", f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}"]
    return subprocess.check_output(["curl", *options, f"http://127.0.0.1:{minio.port}/{BUCKET}/{path}"])


def download(minio, path):
    return send_s3_request(minio, path)


def upload_file(minio, file_path, key):
    send_s3_request(minio, quote(key), "--upload-file", file_path)


def list_keys(minio, prefix):
    listing = ElementTree.fromstring(download(minio, f"?list-type=2&prefix={quote(prefix, safe='')}"))
    return [key.text for key in listing.iterfind("{*}Contents/{*}Key")]
