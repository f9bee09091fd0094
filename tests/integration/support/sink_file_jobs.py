"""Uploads an object to a test bucket."""

import subprocess
from urllib.parse import quote

from minio_server import ACCESS_KEY_ID, BUCKET, SECRET_ACCESS_KEY


def upload_object(minio, key, content):
    options = ["--silent", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "--request", "PUT"]
    options += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--user", f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}"]
    url = f"http://127.0.0.1:{minio.port}/{BUCKET}/{quote(key)}"
    subprocess.run(["curl", *options, "--data-binary", content, url], check=True)
