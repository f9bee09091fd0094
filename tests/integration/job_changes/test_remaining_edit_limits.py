"""Valid edits and upgrades that are refused, fail or replace a query."""

import contextlib
import json
import re

import pytest
from adoption_jobs import preview_edit, set_time_zone
from cluster_client import get_status, start_cluster, submit_job, wait_for_checkpoints, wait_for_nodes
from kafka_jobs import FILE_SINK
from lockstep_command import REFUSED_STATUS, read_committed_rows, run_lockstep
from minio_server import MinioServer
from recorded_savepoints import SESSION
from recorded_upgrades import (
    SESSION_NAMES,
    SINK_PREFIX,
    download_object,
    extract_archive,
    write_nested_sink_job,
    write_time_cast_job,
)
from refusable_jobs import run_for_status
from s3_jobs import list_keys
from server_process import wait_until
from sink_file_jobs import upload_object
from spilled_edit_jobs import EDITS, SPILL_REFUSAL, SharedJob
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window

pytestmark = pytest.mark.xdist_group("remaining_edit_limits")

CLEAN_STOP_CONDITION = "accepted only after a clean stop"


@pytest.fixture
def topic(kafka, driver):
    return EventTopic(kafka, driver)


@pytest.mark.parametrize("source", ["events", "hinted"])
def test_a_hinted_job_with_overrides_can_gain_a_sink(source, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver, 2)
    override = {"kind": "idle", "step": {"tick": 0, "index": 0}, "table": "events", "partition": 1, "offset": 0}
    (tmp_path / "overrides.jsonl").write_text(json.dumps(override) + "\n")
    tables = topic.declare_table() + declare_sink("totals")
    query = format_insert("totals /*+ OPTIONS('sink.parallelism' = '1') */")
    if source == "hinted":
        query += "CREATE VIEW hinted AS SELECT * FROM events /*+ OPTIONS('scan.watermark.idle-timeout' = '1 h') */;"
        tables += declare_sink("others")
        query += format_insert("others", source)
    for partition in range(2):
        topic.produce_seconds(range(15), partition)
    run_until_window(tmp_path, tables + query, "totals", 0, "--overrides", "overrides.jsonl")
    (tmp_path / "job.sql").write_text(tables + declare_sink("added") + query + format_insert("added"))
    run_lockstep(tmp_path, "run", "job.sql", "--dry-run", "--overrides", "overrides.jsonl")
    sql = (tmp_path / "job.sql").read_text()
    for seconds, flags in [(range(15, 35), ["--allow-changes"]), (range(35, 45), [])]:
        topic.produce_seconds(seconds)
        run_until_window(tmp_path, sql, "added", seconds.stop - 15, "--overrides", "overrides.jsonl", *flags)
    totals = read_totals(tmp_path, "totals")
    assert totals[10] >= totals[20] == totals[30] == 10  # The records of the idle partition may be late.
    assert read_totals(tmp_path, "added") == {20: 10, 30: 10}


def test_a_hint_can_change_in_a_view_that_precedes_the_sinks(topic, tmp_path):
    sql = topic.declare_table()
    sql += "CREATE VIEW hinted AS SELECT * FROM events /*+ OPTIONS('scan.watermark.idle-timeout' = '1 h') */;"
    sql += declare_sink("totals") + declare_sink("others") + format_insert("others") + format_insert("totals", "hinted")
    topic.produce_seconds(range(15))
    run_until_window(tmp_path, sql, "totals", 0)
    sql = sql.replace("'1 h'", "'2 h'")
    assert "No query with saved state would change" in preview_edit(tmp_path, sql)
    # For a query with a new sink, another hint gives another table, which is read from its start.
    sql = sql.replace(format_insert("totals", "hinted"), declare_sink("added") + format_insert("added", "hinted"))
    topic.produce_seconds(range(15, 25))
    run_until_window(tmp_path, sql, "added", 10, "--allow-changes")
    topic.produce_seconds(range(25, 35))
    for name in ["added", "others"]:
        run_until_window(tmp_path, sql, name, 20)
        assert read_totals(tmp_path, name) == {0: 10, 10: 10, 20: 10}


def test_a_dry_run_after_a_kill_reports_the_refusal_for_spilled_input(kafka, driver, tmp_path):
    job = SharedJob(kafka, driver, tmp_path)
    job.read_first_rounds(is_killed=True)
    sql = (tmp_path / "job.sql").read_text()
    job.write_queries(EDITS["reorder"])
    assert SPILL_REFUSAL in job.read_refusal()
    report = run_lockstep(tmp_path, "run", "job.sql", "--dry-run").stdout
    assert CLEAN_STOP_CONDITION in report and SPILL_REFUSAL in report
    assert CLEAN_STOP_CONDITION not in preview_edit(tmp_path, sql)

    job.read_first_rounds()
    job.write_queries(EDITS["reorder"])
    assert CLEAN_STOP_CONDITION not in run_lockstep(tmp_path, "run", "job.sql", "--dry-run").stdout
    job.check_edited_job()


def test_a_cluster_drains_a_running_job_for_an_edit_that_needs_it(topic, tmp_path):
    rolling_options = FILE_SINK | {"path": "output/rolled", "sink.rolling-policy.rollover-interval": "1 h"}
    sql = topic.declare_table() + declare_sink("totals") + declare_sink("rolled", options=rolling_options)
    (tmp_path / "edited.sql").write_text(sql + format_insert("totals"))
    (tmp_path / "job.sql").write_text(sql + format_insert("totals") + format_insert("rolled"))
    topic.produce_seconds(range(15))
    arguments = ["submit", "edited.sql", "--name", "job", "--dry-run"]
    with start_cluster(tmp_path, 1):
        wait_for_nodes(tmp_path, 1)
        submit_job(tmp_path, "job.sql")
        wait_for_checkpoints(tmp_path, "job", 2)
        report = run_lockstep(tmp_path, *arguments).stdout
        assert "'rolled' is removed" in report and CLEAN_STOP_CONDITION not in report
        wait_until(lambda: get_status(tmp_path, "job")["output_rows"] == 2, "the first window")
        assert read_totals(tmp_path, "rolled") == {}
        assert "'rolled' is removed" in submit_job(tmp_path, "edited.sql", "--name", "job", "--allow-changes").stdout
        assert read_totals(tmp_path, "rolled") == {0: 10}


def test_the_time_zone_of_an_upgraded_query_changes_once_it_has_a_watermark(kafka, driver, tmp_path):
    """The job has read seconds 0 to 16 from one of two partitions. A new topic continues the recorded one."""
    extract_archive(tmp_path, "0.2.0", "no-watermark")
    sql = re.sub(r"127\.0\.0\.1:[^']+", kafka.get_bootstrap_servers("PLAINTEXT"), (tmp_path / "job.sql").read_text())
    topic = EventTopic(kafka, driver)
    topic.name = re.search(r"topic-\w+", sql)[0]
    driver.create_topic(topic.name, 2)
    sql = sql.replace("'scan.", f"'scan.skip.deleted-topics' = '{topic.name}', 'scan.", 1)
    edited_sql = set_time_zone("Europe/London", sql)
    refusal = "cannot decide whether time zone 'Europe/London' keeps the state"
    assert refusal in preview_edit(tmp_path, edited_sql, expected_status=REFUSED_STATUS)
    assert refusal in run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", expected_status=REFUSED_STATUS).stderr
    new_sink_sql = edited_sql.partition("INSERT")[0] + "CREATE TABLE copied LIKE events;"
    new_sink_sql += declare_sink("added") + format_insert("added", "copied")
    assert "'added' is added" in preview_edit(tmp_path, new_sink_sql)

    topic.produce_seconds([17])
    topic.produce_seconds([18], partition=1)
    run_until_window(tmp_path, sql, "totals", 0)
    topic.produce_seconds(range(19, 35))
    topic.produce_seconds([35], partition=1)
    assert "'totals' is edited" in run_until_window(tmp_path, edited_sql, "totals", 20, "--allow-changes")
    assert read_totals(tmp_path, "totals") == {0: 10, 10: 10, 20: 10}


@contextlib.contextmanager
def upgrade_nested_sinks_on_two_servers(tmp_path, job_name, outer_server_index, published_id):
    """The first server gets the recorded objects. The inner sink's file, with the id -1, belongs on the second one, and
    the recorded job id decides about the outer sink's. Release 0.2.0 has written the file with `published_id`."""
    extract_archive(tmp_path, "0.2.0", job_name)
    write_nested_sink_job(tmp_path)
    objects = json.loads((tmp_path / "objects.json").read_text())
    inner_path = f"{SINK_PREFIX}/dt=monday"
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(MinioServer(tmp_path / f"minio-{index}")) for index in range(2)]
        for key, content in objects.items():
            upload_object(servers[0], key, content)
        for number, server in enumerate(servers, 1):
            for path in [SINK_PREFIX, inner_path]:
                upload_object(server, f"{path}/_lockstep/server", f"server {number} of {len(servers)}")
        job_id = objects[f"{SINK_PREFIX}/_lockstep/job"]
        if published_id:
            key = f"{inner_path}/part-{job_id}-{1:012}-0-0.json"
            upload_object(servers[outer_server_index if published_id == 1 else 1], key, f'{{"id":{published_id}}}\n')
        endpoints = ",".join(server.get_environment()["AWS_ENDPOINT_URL_S3"] for server in servers)
        environment = servers[0].get_environment() | {"AWS_ENDPOINT_URL_S3": endpoints}
        assert run_for_status(tmp_path, "run", "job.sql", environment=environment) == 0
        yield servers, environment


@pytest.mark.parametrize("published_id", [None, 1, -1])
@pytest.mark.parametrize(("job_name", "outer_server_index"), [("colliding-sinks", 1), ("nested-sinks", 0)])
def test_nested_sinks_on_several_servers_finish_the_publication_of_the_second_release(
    job_name, outer_server_index, published_id, require_micromamba, tmp_path
):
    with upgrade_nested_sinks_on_two_servers(tmp_path, job_name, outer_server_index, published_id) as (servers, _):
        inner_path = f"{SINK_PREFIX}/dt=monday"
        rows = [download_object(server, key) for server in servers for key in list_keys(server, f"{inner_path}/part-")]
    assert sorted(json.loads(row)["id"] for row in rows) == [-1, 1]


@pytest.mark.parametrize(("job_name", "outer_server_index"), [("colliding-sinks", 1), ("nested-sinks", 0)])
def test_verify_reads_untagged_files_of_nested_sinks_on_several_servers(
    job_name, outer_server_index, require_micromamba, tmp_path
):
    with upgrade_nested_sinks_on_two_servers(tmp_path, job_name, outer_server_index, None) as (servers, environment):
        assert run_for_status(tmp_path, "verify", "job.sql", environment=environment) == 0
        files = [(server, key) for server in servers for key in list_keys(server, f"{SINK_PREFIX}/dt=monday/part-")]
        assert len(files) == 2
        for server, key in files:
            content = download_object(server, key)
            upload_object(server, key, '{"id":7}\n')
            assert run_for_status(tmp_path, "verify", "job.sql", environment=environment) == 1
            upload_object(server, key, content)


def test_the_queries_of_a_spilled_operator_move_to_a_new_job_if_the_upgrade_changes_one(tmp_path):
    extract_archive(tmp_path, "0.2.0", "spilled-session-cast")
    write_time_cast_job(tmp_path, SESSION)
    sql = (tmp_path / "job.sql").read_text()
    refusal = preview_edit(tmp_path, sql, expected_status=REFUSED_STATUS)
    assert all(text in refusal for text in [SPILL_REFUSAL, "--memory-limit", "docs/upgrading.md"])
    run_lockstep(tmp_path, "reference", "job.sql", "--output-directory", "expected")

    tables = sql.partition("BEGIN STATEMENT SET")[0]
    other_query = "CREATE TABLE copies WITH ('connector' = 'blackhole') AS SELECT id FROM events;"
    assert preview_edit(tmp_path, tables + other_query).count("is removed") == len(SESSION_NAMES) + 1
    (tmp_path / "moved.sql").write_text(sql.replace("output/", "moved/"))
    run_lockstep(tmp_path, "run", "moved.sql", "--store", "new-store")
    assert read_committed_rows(tmp_path / "moved") == read_committed_rows(tmp_path / "expected")
