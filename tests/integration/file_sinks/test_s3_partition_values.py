"""No text in a partition column blocks a sink on S3."""

import json
import uuid
import xml.etree.ElementTree as ElementTree
from urllib.parse import unquote_plus

import pytest
from kafka_jobs import format_options
from lockstep_command import FAILED_STATUS, run_lockstep
from minio_server import BUCKET
from s3_jobs import download

pytestmark = pytest.mark.xdist_group("minio")

DIRECTORIES = {
    "sale \ud83d": "sale %ED%A0%BD",
    "\udc00é\U0001f600": "%ED%B0%80é\U0001f600",
    "sale \uffff": "sale \uffff",
    "\ufffe": "\ufffe",
    "a+b c%41&<": "a+b c%2541&<",
    "sale__XLDIR__": "sale__XLDIR_%5F",
}


@pytest.fixture
def prefix(minio, monkeypatch):
    for name, value in minio.get_environment().items():
        monkeypatch.setenv(name, value)
    return uuid.uuid4().hex


def write_partitioned_job(directory, prefix, values, column_count=1, condition="", options=None):
    rows = [json.dumps({"id": index, "campaign": value}) + "\n" for index, value in enumerate(values)]
    (directory / "events.json").write_text("".join(rows))
    sink = {"connector": "filesystem", "path": f"s3://{BUCKET}/{prefix}", "format": "json"} | (options or {})
    names = [f"c{index}" for index in range(column_count)]
    (directory / "job.sql").write_text(f"""
        CREATE TABLE events (id INT, campaign STRING)
          WITH ('connector' = 'filesystem', 'path' = 'events.json', 'format' = 'json');
        CREATE TABLE results (id INT, {" STRING, ".join(names)} STRING) PARTITIONED BY ({", ".join(names)})
          WITH ({format_options(sink)});
        INSERT INTO results SELECT id{", campaign" * column_count} FROM events {condition};""")


def list_directories(minio, prefix, file_name):
    listing = ElementTree.fromstring(download(minio, f"?encoding-type=url&list-type=2&prefix={prefix}"))
    keys = [unquote_plus(key.text).split("/") for key in listing.iterfind("{*}Contents/{*}Key")]
    return {key[1] for key in keys if key[-1].startswith(file_name) and not key[1].startswith("_")}


@pytest.mark.parametrize("is_compacted", ["false", "true"])
def test_every_value_gets_its_directory_and_success_file(minio, prefix, tmp_path, is_compacted):
    options = {"auto-compaction": is_compacted, "sink.partition-commit.policy.kind": "success-file"}
    write_partitioned_job(tmp_path, prefix, DIRECTORIES, options=options)
    run_lockstep(tmp_path, "run", "job.sql")
    for file_name in ("part-", "_SUCCESS"):
        assert list_directories(minio, prefix, file_name) == {f"c0={name}" for name in DIRECTORIES.values()}
    assert f"verified: {len(DIRECTORIES)} committed rows" in run_lockstep(tmp_path, "verify", "job.sql").stdout


@pytest.mark.parametrize(("value", "column_count"), [("x" * 250, 4), ("\ud83d" * 30, 1)], ids=["key", "escapes"])
def test_an_overlong_key_fails_the_job_before_its_checkpoint(minio, prefix, tmp_path, value, column_count):
    write_partitioned_job(tmp_path, prefix, ["short", value], column_count)
    assert "shorten or filter" in run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    write_partitioned_job(tmp_path, prefix, ["short", value], column_count, "WHERE id = 0")
    run_lockstep(tmp_path, "run", "job.sql", "--allow-changes")
    assert list_directories(minio, prefix, "part-") == {"c0=short"}
