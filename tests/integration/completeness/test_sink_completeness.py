"""A sink's consumers see each row once, and no sign of completeness before it is true."""

import os
import re
import shutil
import subprocess

import pytest
from background_process import RunningJob
from event_jobs import FILE_SOURCE, write_partitions
from kafka_cluster import KafkaCluster, build_java_command
from kafka_driver import KafkaDriver
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options, make_messages, run_job, write_job
from known_bugs import mark_known_bug
from lockstep_command import FAILED_STATUS, read_committed_rows, run_lockstep
from refusable_jobs import run_until_unless_refused, stop_job_when
from server_process import wait_until
from tumble_jobs import EventTopic, format_insert

pytestmark = pytest.mark.xdist_group("sink_completeness")

DIFFERENT_STATUS = 1


def count_committed_rows(directory):
    return len(read_committed_rows(directory / "output").get("results", []))


@pytest.mark.parametrize("column", ["dt", "_dt"])
def test_the_name_of_a_partition_column_hides_no_rows(column, tmp_path):
    write_partitions(tmp_path / "input", [['{"id":1}']])
    (tmp_path / "job.sql").write_text(f"""
        CREATE TABLE events (id INT) WITH ({format_options(FILE_SOURCE)});
        CREATE TABLE results (id INT, `{column}` STRING) PARTITIONED BY (`{column}`) WITH ({format_options(FILE_SINK)});
        INSERT INTO results SELECT id, '2024-01-01' FROM events;""")
    run_job(tmp_path)
    assert "verified: 1 committed row" in run_lockstep(tmp_path, "verify", "job.sql").stdout
    shutil.copytree(tmp_path / "output", tmp_path / "copy")
    (path,) = tmp_path.glob(f"copy/results/{column}=2024-01-01/part-*")
    path.write_text('{"id":2}\n')
    run_lockstep(tmp_path, "diff", "output", "copy", expected_status=DIFFERENT_STATUS)


def test_an_hourly_partition_has_no_success_file_after_its_first_window(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(15))
    options = format_options(FILE_SINK | {"sink.partition-commit.policy.kind": "success-file"})
    sink = (
        f"CREATE TABLE results (start_time TIMESTAMP(3), total BIGINT, hr STRING) PARTITIONED BY (hr) WITH ({options});"
    )
    insert = format_insert("results", total="COUNT(*), DATE_FORMAT(window_start, 'HH')")
    (tmp_path / "job.sql").write_text(topic.declare_table() + sink + insert)
    run_until_unless_refused(tmp_path, lambda: count_committed_rows(tmp_path))
    assert not (tmp_path / "output/results/hr=00/_SUCCESS").exists()


def test_a_recovery_does_not_print_rows_again(kafka, driver, tmp_path):
    """The first process is killed before the checkpoint after the one with its row."""
    topic = create_topic(driver)
    write_job(tmp_path, get_table_options(kafka, topic), {"connector": "print"})
    path = tmp_path / "stdout"
    with path.open("ab") as stdout:
        driver.produce(topic, make_messages([1]))
        with RunningJob(tmp_path, "--checkpoint-interval", "3s", stdout=stdout) as job:
            job.wait_until(lambda: '{"id":1}' in path.read_text(), "the first row")
            job.wait_until(lambda: any(tmp_path.glob(".lockstep/printed/*/[0-9]*")), "the record of that row")
        driver.produce(topic, make_messages([2]))
        with RunningJob(tmp_path, stdout=stdout) as job:
            job.wait_until(lambda: '{"id":2}' in path.read_text(), "the second row")
    assert path.read_text().splitlines() == ['{"id":1}', '{"id":2}']
    assert "may repeat" not in job.read_log()


def test_a_kill_while_rows_are_printed_loses_none_and_announces_the_repeated_ones(tmp_path):
    """The first process blocks on a full pipe, of which the first line has been read."""
    write_partitions(tmp_path / "input", [[message.value for message in make_messages(range(50_000))]])
    write_job(tmp_path, FILE_SOURCE, {"connector": "print"})
    with RunningJob(tmp_path, stdout=subprocess.PIPE) as job:
        first_line = job.process.stdout.readline()
    with job.process.stdout as stdout:
        earlier_rows = (first_line + stdout.read()).decode().split("\n")[:-1]
    result = run_lockstep(tmp_path, "run", "job.sql")
    rows = result.stdout.splitlines()
    assert {*earlier_rows, *rows} == {f'{{"id":{id_}}}' for id_ in range(50_000)}
    (byte_count,) = re.findall(r"sink `results` may repeat up to (\d+) bytes", result.stderr)
    assert 0 < sum(len(row) + 1 for row in set(earlier_rows) & set(rows)) <= int(byte_count)


def test_a_pending_file_without_a_checksum_is_rolled_once(kafka, driver, tmp_path):
    """Release 0.2.0 has left the first two files, and a recovery has published the second again."""
    topic = create_topic(driver)
    write_job(tmp_path, get_table_options(kafka, topic), FILE_SINK | {"sink.rolling-policy.file-size": "128 MB"})
    pattern = "output/results/_pending/part-*"
    with RunningJob(tmp_path) as job:
        for id_ in range(2):
            driver.produce(topic, make_messages([id_]))
            job.wait_until(lambda id_=id_: len(list(tmp_path.glob(pattern))) > id_, "a pending file")
    first_path, second_path = sorted(tmp_path.glob(pattern))
    shutil.rmtree(tmp_path / "output/results/_lockstep/unrolled")
    first_path.rename(first_path.with_suffix(""))
    shutil.copy(second_path, second_path.with_suffix(""))
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(1)
        job.stop()
    assert read_committed_rows(tmp_path / "output") == {"results": [b'{"id":0}', b'{"id":1}']}
    assert not any(tmp_path.glob(pattern))


def test_a_truncated_pending_file_is_not_rolled(kafka, driver, tmp_path):
    topic = create_topic(driver)
    driver.produce(topic, make_messages(range(10)))
    write_job(tmp_path, get_table_options(kafka, topic), FILE_SINK | {"sink.rolling-policy.file-size": "128 MB"})

    def list_pending_files():
        return list(tmp_path.glob("output/results/_pending/part-*"))

    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: sum(path.read_text().count("\n") for path in list_pending_files()) == 10, "10 rows")
        job.wait_for_checkpoints(5)
        paths = list_pending_files()
        os.truncate(paths[0], 4)
        driver.produce(topic, make_messages([10]))
        status = stop_job_when(job, lambda: len(list_pending_files()) > len(paths))
    assert status == FAILED_STATUS or count_committed_rows(tmp_path) == 11


@pytest.mark.usefixtures("require_micromamba")
@pytest.mark.parametrize("has_marker_topic", [False, True])
def test_the_marker_topic_needs_as_many_replicas_as_the_output_topic(tmp_path, has_marker_topic):
    """Otherwise the loss of one broker can lose the record of a commit, whose rows are then committed again."""
    write_partitions(tmp_path / "input", [['{"id":1}']])
    cluster = KafkaCluster(tmp_path / "kafka", broker_count=2, settings={"min.insync.replicas": 1})
    with cluster, KafkaDriver(cluster.get_bootstrap_servers()) as driver:
        topic = create_topic(driver, settings={"min.insync.replicas": 2})
        if has_marker_topic:
            driver.create_topic(f"_lockstep.{topic}", 1, settings={"cleanup.policy": "compact"})
        run_job(write_job(tmp_path, FILE_SOURCE, get_table_options(cluster, topic)))
        command = build_java_command("kafka.admin.ConfigCommand", "--bootstrap-server", cluster.get_bootstrap_servers())
        command += ["--describe", "--topic", f"_lockstep.{topic}"]
        settings = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.split()
    assert "min.insync.replicas=2" in settings


@pytest.mark.usefixtures("require_micromamba")
def test_the_marker_topic_follows_a_change_of_the_required_replicas(tmp_path):
    cluster = KafkaCluster(tmp_path / "kafka", broker_count=2, settings={"min.insync.replicas": 1})
    with cluster, KafkaDriver(cluster.get_bootstrap_servers()) as driver:
        topic, output_topic = create_topic(driver), create_topic(driver)
        command = build_java_command("kafka.admin.ConfigCommand", "--bootstrap-server", cluster.get_bootstrap_servers())
        command += ["--describe", "--topic", f"_lockstep.{output_topic}"]

        def has_raised_setting():
            driver.produce(topic, make_messages([1]))
            return "min.insync.replicas=2" in subprocess.check_output(command, text=True).split()

        driver.produce(topic, make_messages([0]))
        write_job(tmp_path, get_table_options(cluster, topic), get_table_options(cluster, output_topic))
        with RunningJob(tmp_path) as job:
            job.wait_until(lambda: driver.consume(output_topic), "the first row")
            driver.change_topic_settings(output_topic, {"min.insync.replicas": 2})
            wait_until(has_raised_setting, "min.insync.replicas=2 on the marker topic")


@mark_known_bug(68, is_deterministic=False)
def test_a_kill_while_rows_are_printed_repeats_none(tmp_path):
    """The first process blocks on a full pipe, of which the first line has been read."""
    write_partitions(tmp_path / "input", [[message.value for message in make_messages(range(50_000))]])
    write_job(tmp_path, FILE_SOURCE, {"connector": "print"})
    with RunningJob(tmp_path, stdout=subprocess.PIPE) as job:
        first_row = job.process.stdout.readline().decode().rstrip()
    job.process.stdout.close()
    assert run_lockstep(tmp_path, "run", "job.sql").stdout.splitlines().count(first_row) == 0
