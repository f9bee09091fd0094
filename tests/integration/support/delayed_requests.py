"""Deletes an object from a test bucket."""

import subprocess

from minio_server import ACCESS_KEY_ID, BUCKET, SECRET_ACCESS_KEY


def delete_object(minio, key):
    options = ["--silent", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "--request", "DELETE"]
    options += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--user", f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}"]
    subprocess.run(["curl", *options, f"http://127.0.0.1:{minio.port}/{BUCKET}/{key}"], check=True)
