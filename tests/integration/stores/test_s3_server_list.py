"""A command with another list of S3 servers than the job's is refused, and does no harm."""

import contextlib

import pytest
from background_process import RunningJob
from cluster_client import start_node, submit_job, wait_for_nodes
from delayed_requests import delete_object
from live_job import write_live_job
from lockstep_command import FAILED_STATUS, run_lockstep
from minio_server import BUCKET, MinioServer
from refusable_jobs import run_for_status

pytestmark = pytest.mark.xdist_group("s3_server_list")


@pytest.fixture(scope="module")
def servers(require_micromamba, tmp_path_factory):
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(MinioServer(tmp_path_factory.mktemp("minio"))) for _ in range(4)]


@pytest.fixture
def select_servers(servers, monkeypatch):
    """A function that directs later commands to the servers with the given indexes."""

    def set_environment(*indexes):
        endpoints = ",".join(servers[index].get_environment()["AWS_ENDPOINT_URL_S3"] for index in indexes)
        for name, value in (servers[0].get_environment() | {"AWS_ENDPOINT_URL_S3": endpoints}).items():
            monkeypatch.setenv(name, value)

    return set_environment


def run_and_kill_job(directory, *store_options):
    """Leaves a job.sql that reads the rest of its input at once."""
    output = f"s3://{BUCKET}/{directory.name}/output"
    write_live_job(directory / "job.sql", output=output)
    with RunningJob(directory, *store_options) as job:
        job.wait_for_checkpoints(3)
    write_live_job(directory / "job.sql", is_real_time=False, output=output)


@pytest.mark.parametrize(
    ("has_s3_store", "first_indexes", "second_indexes"),
    [(True, (0, 1, 2), (0, 1, 3)), (False, (0,), (0, 1))],
    ids=["replaced_server", "added_server_of_a_sink"],
)
def test_a_resume_with_other_servers_is_refused(has_s3_store, first_indexes, second_indexes, select_servers, tmp_path):
    """It would look for published files on the wrong server, and so lose or repeat their rows."""
    store_options = ["--store", f"s3://{BUCKET}/{tmp_path.name}/store"] if has_s3_store else []
    select_servers(*first_indexes)
    run_and_kill_job(tmp_path, *store_options)
    select_servers(*second_indexes)
    assert run_for_status(tmp_path, "run", "job.sql", "--parallelism", 2, *store_options) != 0


def test_verify_with_an_added_server_does_not_prevent_a_resume(select_servers, tmp_path):
    store_options = ["--store", f"s3://{BUCKET}/{tmp_path.name}/store"]
    select_servers(0)
    run_and_kill_job(tmp_path, *store_options)
    select_servers(0, 1)
    run_for_status(tmp_path, "verify", "job.sql", *store_options)
    select_servers(0)
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2, *store_options)


@pytest.mark.parametrize(("last_index", "node_count"), [(2, 1), (3, 1), (3, 2)])
def test_a_replaced_server_at_the_upgrade_does_not_prevent_a_resume(
    last_index, node_count, servers, select_servers, tmp_path
):
    """Only a second node writes to the last server."""
    store_options = ["--store", f"s3://{BUCKET}/{tmp_path.name}/store"]
    select_servers(0, 1, 2)
    run_and_kill_job(tmp_path, *store_options, "--nodes", node_count)
    for server in servers:
        for location in ("store", "output"):
            for name in ("server-list-complete", "server-list-id"):  # Release 0.2.0 records only positions.
                delete_object(server, f"{tmp_path.name}/{location}/_lockstep/{name}")
    select_servers(0, 1, last_index)
    run_for_status(tmp_path, "run", "job.sql", "--parallelism", 2, *store_options)
    select_servers(0, 1, 2)
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2, *store_options)


@pytest.mark.parametrize("source_path", ["lake/charges", "lake", "lake/charges/region=1"])
def test_a_source_refuses_one_server_of_a_sink(source_path, select_servers, tmp_path):
    root = f"s3://{BUCKET}/{tmp_path.name}"
    (tmp_path / "upstream.sql").write_text(f"""
        CREATE TABLE ids (id INT) WITH ('connector' = 'datagen', 'number-of-rows' = '300');
        CREATE TABLE charges (id INT, region INT) PARTITIONED BY (region)
        WITH ('connector' = 'filesystem', 'path' = '{root}/lake/charges', 'format' = 'json');
        INSERT INTO charges SELECT id, MOD(id, 9) FROM ids;""")
    (tmp_path / "downstream.sql").write_text(f"""
        CREATE TABLE charges (id INT)
        WITH ('connector' = 'filesystem', 'path' = '{root}/{source_path}', 'format' = 'json');
        CREATE TABLE invoices WITH ('connector' = 'blackhole') AS SELECT * FROM charges;""")
    select_servers(0, 1, 2)
    run_lockstep(tmp_path, "run", "upstream.sql", "--store", "upstream")
    for server_index in range(3):
        select_servers(server_index)
        arguments = ["run", "downstream.sql", "--store", f"downstream-{server_index}"]
        error = run_lockstep(tmp_path, *arguments, expected_status=FAILED_STATUS).stderr
        assert f"{root}/lake/charges/, which Lockstep has divided among several S3 servers" in error


def test_a_follower_with_only_the_first_server_of_a_sink_fails_the_job(select_servers, tmp_path):
    (tmp_path / "job.sql").write_text(f"""
        CREATE TABLE ids (id INT, created AS TIMESTAMP '2026-01-01 00:00:00', WATERMARK FOR created AS created)
        WITH ('connector' = 'datagen', 'fields.id.kind' = 'sequence', 'fields.id.start' = '1', 'fields.id.end' = '999');
        CREATE TABLE counts (id INT, row_count BIGINT)
        WITH ('connector' = 'filesystem', 'path' = 's3://{BUCKET}/{tmp_path.name}', 'format' = 'json');
        INSERT INTO counts SELECT id, COUNT(*) FROM TUMBLE(TABLE ids, DESCRIPTOR(created), INTERVAL '1' SECOND)
        GROUP BY window_start, window_end, id;""")
    select_servers(0, 1)
    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        select_servers(0)
        with start_node(tmp_path):
            wait_for_nodes(tmp_path, 2)
            error = submit_job(tmp_path, "job.sql", "--wait", expected_status=FAILED_STATUS).stderr
    assert "on the node of shard 1: the list of S3 endpoints has changed" in error
