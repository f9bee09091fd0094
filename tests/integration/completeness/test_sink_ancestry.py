"""A destination accepts output from one line of a job's checkpoints, whichever tables and nodes write it."""

import json
import shutil

import pytest
from ancestry_jobs import RESTORE, WindowJob
from background_process import RunningJob
from cluster_client import start_node, submit_job, wait_for_nodes
from lockstep_command import FAILED_STATUS, read_committed_rows, run_lockstep
from server_process import wait_until

pytestmark = pytest.mark.xdist_group("sink_ancestry")


@pytest.fixture(params=["filesystem", "kafka"])
def job(request, kafka, driver, tmp_path):
    """Has published one window, and has a savepoint."""
    job = WindowJob(kafka, driver, tmp_path, request.param)
    job.publish_windows(1)
    run_lockstep(tmp_path, "savepoint", "create", "savepoint")
    return job


@pytest.mark.parametrize("fork_arguments", [RESTORE, ("--store", "copy")], ids=["savepoint", "copied_store"])
def test_a_branch_with_greater_checkpoint_ids_is_refused(job, fork_arguments):
    shutil.copytree(job.directory / ".lockstep", job.directory / "copy")
    job.publish_windows(1, "--checkpoint-interval", "10ms", idle_checkpoint_count=40)
    job.publish_windows(3, "--checkpoint-interval", "500ms", *fork_arguments)
    assert "would repeat rows" in job.run_until_failure()
    job.publish_windows(4, *fork_arguments)
    run_lockstep(job.directory, "verify", "job.sql", *fork_arguments[:2])


def test_only_one_of_two_concurrent_branches_publishes(job):
    with RunningJob(job.directory) as original, RunningJob(job.directory, *RESTORE, "--nodes", 3) as restored:
        original.wait_for_checkpoints(2)
        restored.wait_for_checkpoints(2)
        job.close_windows(5)
        wait_until(lambda: original.process.poll() or restored.process.poll(), "one copy to fail")
        refused, accepted = (original, restored) if original.process.poll() else (restored, original)
        assert "would repeat rows" in refused.wait_for_exit(FAILED_STATUS)
        accepted.wait_until(lambda: len(job.read_rows()) >= 5, "5 rows")
        accepted.stop()
    job.check_rows(5)


def test_a_renamed_table_does_not_hide_later_output(job):
    job.publish_windows(3)
    job.write_sql("renamed")
    assert "would repeat rows" in job.run_until_failure(*RESTORE, "--allow-changes")
    job.check_rows(3)


@pytest.mark.parametrize("job", ["filesystem"], indirect=True)
def test_archived_files_are_not_published_again(job):
    job.publish_windows(3)
    for path in job.directory.glob("output/results/part-*"):
        path.unlink()
    assert "would repeat rows" in job.run_until_failure(*RESTORE)
    shutil.rmtree(job.directory / "output")
    assert "unknown which rows are published" in job.run_until_failure(*RESTORE)
    assert job.read_rows() == []


@pytest.mark.parametrize("job", ["kafka"], indirect=True)
def test_the_completeness_marker_only_increases(job):
    job.publish_windows(1)
    job.publish_windows(2, *RESTORE)
    markers = job.driver.consume(f"_lockstep.{job.sink['topic']}")
    watermarks = [json.loads(marker.value)["watermark"] for marker in markers if marker.key.startswith("complete/")]
    assert len(watermarks) >= 2
    assert watermarks == sorted(set(watermarks))


def write_copy_job(directory, sink_path, statements):
    (directory / "input").mkdir()
    for partition in range(4):
        rows = [json.dumps({"id": id_}) + "\n" for id_ in range(250 * partition, 250 * (partition + 1))]
        (directory / "input" / f"{partition}.json").write_text("".join(rows))
    (directory / "job.sql").write_text(f"""
        CREATE TABLE events (id INT) WITH ('connector' = 'filesystem', 'path' = 'input', 'format' = 'json');
        CREATE TABLE results (id INT) WITH ('connector' = 'filesystem', 'path' = '{sink_path}', 'format' = 'csv');
        {statements}""")


def read_ids(directory):
    return sorted(map(int, read_committed_rows(directory / "output").get("results", [])))


@pytest.mark.parametrize(
    "second_insert",
    [
        "CREATE TABLE other_results LIKE results; INSERT INTO other_results",
        "CREATE TABLE other_results WITH ('path' = 'link/results') LIKE results; INSERT INTO other_results",
        "INSERT INTO results /*+ OPTIONS('sink.parallelism' = '2') */",
    ],
    ids=["same_path", "symbolic_link", "hint"],
)
def test_two_tables_share_a_directory(tmp_path, second_insert):
    (tmp_path / "output").mkdir()
    (tmp_path / "link").symlink_to("output")
    query = "SELECT id FROM events WHERE MOD(id, 2) ="
    write_copy_job(tmp_path, "output/results", f"INSERT INTO results {query} 0; {second_insert} {query} 1;")
    run_lockstep(tmp_path, "run", "job.sql", "--nodes", 2)
    assert read_ids(tmp_path) == list(range(1000))
    run_lockstep(tmp_path, "verify", "job.sql")


def test_a_node_with_another_sink_directory_publishes_nothing(tmp_path):
    """/proc/self/cwd gives each node its own directory, as a missing mount does."""
    write_copy_job(tmp_path, "/proc/self/cwd/output/results", "INSERT INTO results SELECT id FROM events;")
    follower_directory = tmp_path / "follower"
    follower_directory.mkdir()
    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        with start_node(follower_directory, "--store", tmp_path / ".lockstep"):
            wait_for_nodes(tmp_path, 2)
            result = submit_job(tmp_path, "job.sql", "--wait", expected_status=FAILED_STATUS)
            assert "is not the directory that the leader claimed" in result.stderr
            assert read_ids(follower_directory) == []
            for path in tmp_path.glob("output/results/_lockstep/complete-*"):
                assert json.loads(path.read_text())["watermark"] < 2**63 - 1
            (follower_directory / "output").symlink_to(tmp_path / "output")
            submit_job(tmp_path, "job.sql", "--wait")
    assert read_ids(tmp_path) == list(range(1000))
