"""PARTITIONED BY, success files and rolling in the filesystem sink."""

import json
import random
import time

import pytest
from background_process import RunningJob
from flink_job import FlinkJob
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options, read_file_ids
from lockstep_command import REFUSED_STATUS, read_partitions, run_lockstep

pytestmark = pytest.mark.xdist_group("warehouse_sink")

HOURLY_SUCCESS_FILES = {
    "sink.partition-commit.policy.kind": "success-file",
    "sink.partition-commit.trigger": "partition-time",
    "sink.partition-commit.delay": "1 h",
    "partition.time-extractor.timestamp-pattern": "$dt $hr:00:00",
}


@pytest.mark.usefixtures("require_micromamba")
def test_partitions_equal_those_of_flink(tmp_path):
    names = ["a", "a", "", None, "../up", "x=1/y", "50% {b} [c] d:e#f?'\"*^\\|~", "tab\there", "_hidden"]
    rows = [
        {"id": id_, "name": name, "flag": id_ % 2 == 0, "amount": id_ % 3 - 1} for id_, name in enumerate(names * 3)
    ]
    (tmp_path / "input.json").write_text("".join(json.dumps(row) + "\n" for row in rows))
    columns = "(name STRING, id INT, flag BOOLEAN, amount BIGINT)"
    for engine in ("flink", "lockstep"):
        (tmp_path / f"{engine}.sql").write_text(
            f"CREATE TABLE events {columns} WITH ({format_options(FILE_SINK | {'path': tmp_path / 'input.json'})});\n"
            f"CREATE TABLE results {columns} PARTITIONED BY (amount, name, flag)\n"
            f"WITH ({format_options(FILE_SINK | {'path': tmp_path / engine})});\n"
            "INSERT INTO results SELECT * FROM events;\n"
        )
    with FlinkJob(tmp_path / "flink.sql") as flink:
        flink.wait_until_finished()
    run_lockstep(tmp_path, "run", "lockstep.sql")
    assert read_partitions(tmp_path / "lockstep") == read_partitions(tmp_path / "flink") != {}
    run_lockstep(tmp_path, "verify", "lockstep.sql")
    result = run_lockstep(tmp_path, "verify", "lockstep.sql", "--sample", 2, expected_status=REFUSED_STATUS)
    assert "cannot be compared by window or key" in result.stderr
    (tmp_path / "lockstep" / "amount=0").rename(tmp_path / "lockstep" / "amount=7")
    run_lockstep(tmp_path, "verify", "lockstep.sql", expected_status=1)


def write_hourly_job(directory, source, sink_options, partition_columns="dt, hr"):
    (directory / "job.sql").write_text(f"""
        CREATE TABLE events (id INT, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time)
          WITH ({format_options(source)});
        CREATE TABLE results (id INT, dt STRING, hr STRING) PARTITIONED BY ({partition_columns})
          WITH ({format_options(FILE_SINK | sink_options)});
        INSERT INTO results
        SELECT id, DATE_FORMAT(event_time, 'yyyy-MM-dd'), DATE_FORMAT(event_time, 'HH') FROM events;""")


def produce_minutes(driver, topic, minutes):
    rows = [{"id": minute, "event_time": f"2020-01-01 {minute // 60:02}:{minute % 60:02}:00"} for minute in minutes]
    driver.produce(topic, [Message(json.dumps(row)) for row in rows])


def list_committed_hours(directory):
    return sorted(int(path.parent.name[3:]) for path in directory.glob("output/results/dt=*/hr=*/_SUCCESS"))


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"sink.rolling-policy.rollover-interval": "1 h"},
        {
            "partition.time-extractor.timestamp-pattern": "$hr/$dt",
            "partition.time-extractor.timestamp-formatter": "HH/yyyy-MM-dd",
        },
    ],
    ids=["direct", "rolling", "formatter"],
)
def test_a_success_file_marks_a_whole_partition_through_kills(kafka, driver, tmp_path, options):
    def check_committed_hours():
        hours = list_committed_hours(tmp_path)
        partitions = read_partitions(tmp_path / "output/results")
        assert [len(partitions[f"dt=2020-01-01/hr={hour:02}"]) for hour in hours] == [60] * len(hours)
        return hours

    topic, generator = create_topic(driver), random.Random(1)
    write_hourly_job(tmp_path, get_table_options(kafka, topic), HOURLY_SUCCESS_FILES | options)
    for first_minute in range(0, 200, 40):
        with RunningJob(tmp_path, "--nodes", generator.choice([1, 2])) as job:
            job.wait_for_checkpoints(1)
            for minute in range(first_minute, first_minute + 40, 8):
                produce_minutes(driver, topic, range(minute, minute + 8))
                time.sleep(generator.uniform(0, 0.3))
                check_committed_hours()
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(1)
        job.wait_until(lambda: check_committed_hours() == [0, 1, 2], "3 success files")
        job.stop()
    assert check_committed_hours() == [0, 1, 2]
    assert not list(tmp_path.glob("output/results/_pending/**/part-*"))
    run_lockstep(tmp_path, "verify", "job.sql")
    if "sink.rolling-policy.rollover-interval" in options:
        assert len(list(tmp_path.glob("output/results/dt=*/hr=01/part-*"))) <= 2


@pytest.mark.parametrize("format_name", ["json", "avro"])
@pytest.mark.parametrize("options", [{"sink.rolling-policy.file-size": "64MB"}, {"auto-compaction": "true"}])
def test_the_output_of_all_nodes_is_merged(tmp_path, format_name, options):
    (tmp_path / "input").mkdir()
    for index in range(6):
        (tmp_path / "input" / f"{index}.json").write_text(
            json.dumps({"id": index, "event_time": "2020-01-01 00:00:00"})
        )
    write_hourly_job(tmp_path, FILE_SINK | {"path": "input"}, HOURLY_SUCCESS_FILES | options | {"format": format_name})
    run_lockstep(tmp_path, "run", "job.sql", "--nodes", 3, "--checkpoint-interval", "600s")
    assert len(list(tmp_path.glob("output/results/**/part-*"))) == 1
    assert list_committed_hours(tmp_path) == [0]
    assert format_name == "avro" or read_file_ids(tmp_path) == list(range(6))
    run_lockstep(tmp_path, "verify", "job.sql")


@pytest.mark.parametrize(
    "options",
    [
        {"sink.rolling-policy.file-size": "1 b"},
        {"sink.rolling-policy.rollover-interval": "300 ms"},
        {
            "sink.rolling-policy.file-size": "1 gb",
            "sink.partition-commit.policy.kind": "success-file",
            "sink.partition-commit.delay": "300 ms",
        },
    ],
    ids=["size", "interval", "process_time"],
)
def test_a_running_job_rolls_files(kafka, driver, tmp_path, options):
    topic = create_topic(driver)
    write_hourly_job(tmp_path, get_table_options(kafka, topic), options)
    produce_minutes(driver, topic, range(10))
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: sum(map(len, read_partitions(tmp_path / "output/results").values())) >= 10, "10 rows")
    assert read_file_ids(tmp_path) == list(range(10))


@pytest.mark.parametrize(
    ("columns", "options", "message"),
    [
        ("missing", {}, "no physical column 'missing'"),
        ("dt, dt", {}, "twice"),
        ("id, dt, hr", {}, "needs a column outside PARTITIONED BY"),
        ("dt", {"connector": "print"}, "only for the filesystem connector"),
        ("dt", {"sink.partition-commit.policy.kind": "metastore"}, "expected one of 'success-file'"),
        ("dt", {"sink.rolling-policy.file-size": "large"}, "expected a size"),
    ],
)
def test_invalid_tables_are_refused(tmp_path, columns, options, message):
    write_hourly_job(tmp_path, FILE_SINK | {"path": "input"}, options, columns)
    assert message in run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS).stderr
