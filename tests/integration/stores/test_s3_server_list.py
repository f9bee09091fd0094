"""A command with another list of S3 servers than the job's is refused, and does no harm."""

import contextlib

import pytest
from background_process import RunningJob
from delayed_requests import delete_object
from live_job import write_live_job
from lockstep_command import run_lockstep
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
