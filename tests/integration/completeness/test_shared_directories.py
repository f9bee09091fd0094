"""Success files and markers of a directory that several tables of a job write."""

import json

import pytest
from background_process import RunningJob
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options
from lockstep_command import read_partitions, run_lockstep

HOUR_MS = 3_600_000


def format_source(options):
    return f"""CREATE TABLE events (id INT, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time)
        WITH ({format_options(options)});"""


def format_event(hour):
    return json.dumps({"id": hour, "event_time": f"1970-01-{1 + hour // 24:02} {hour % 24:02}:00:00"})


def format_periodic_sink(name, delay, time_pattern, file_name="_SUCCESS", kind=None):
    options = FILE_SINK | {
        "sink.partition-commit.policy.kind": "success-file",
        "sink.partition-commit.success-file.name": file_name,
        "sink.partition-commit.trigger": "partition-time",
        "sink.partition-commit.delay": delay,
        "partition.time-extractor.timestamp-pattern": "$period_start",
    }
    return f"""CREATE TABLE {name} (id INT, kind STRING, period_start STRING) PARTITIONED BY (kind, period_start)
        WITH ({format_options(options)});
        INSERT INTO {name} SELECT id, '{kind or name}', DATE_FORMAT(event_time, '{time_pattern}') FROM events;"""


def read_watermark(directory):
    while True:
        paths = list(directory.glob("_lockstep/complete-*"))
        try:
            return json.loads(max(paths).read_text())["watermark"] if paths else -1
        except FileNotFoundError:  # The next marker has replaced it.
            continue


def test_each_table_of_a_path_has_its_own_success_files(tmp_path, kafka, driver):
    topic = create_topic(driver)
    (tmp_path / "job.sql").write_text(
        format_source(get_table_options(kafka, topic))
        + format_periodic_sink("hourly", "1 h", "yyyy-MM-dd HH:00:00")
        + format_periodic_sink("daily", "1 d", "yyyy-MM-dd")
    )
    results = tmp_path / "output/results"
    daily_success_path = results / "kind=daily/period_start=1970-01-01/_SUCCESS"
    with RunningJob(tmp_path) as job:
        driver.produce(topic, [Message(format_event(hour)) for hour in range(5)])
        job.wait_until(lambda: read_watermark(results) >= 4 * HOUR_MS, "the marker")
        assert len(list(results.glob("kind=hourly/*/_SUCCESS"))) == 3
        assert not daily_success_path.exists()
        driver.produce(topic, [Message(format_event(25))])
        job.wait_until(daily_success_path.exists, "the day's success file")


@pytest.mark.parametrize("command", ["run", "reference"])
def test_a_partition_gets_the_success_file_of_each_table_that_wrote_it(tmp_path, command):
    (tmp_path / "events.json").write_text(format_event(1))
    (tmp_path / "job.sql").write_text(
        format_source(FILE_SINK | {"path": "events.json"})
        + format_periodic_sink("bids", "1 d", "yyyy-MM-dd", "_BIDS", kind="shared")
        + format_periodic_sink("wins", "1 d", "yyyy-MM-dd", "_WINS", kind="shared")
        + format_periodic_sink("clicks", "1 d", "yyyy-MM-dd", "_CLICKS")
    )
    run_lockstep(tmp_path, command, "job.sql")
    files = {(path.parts[-3], path.name) for path in tmp_path.glob("output/results/kind=*/*/_*")}
    assert files == {("kind=shared", "_BIDS"), ("kind=shared", "_WINS"), ("kind=clicks", "_CLICKS")}


def test_marker_waits_for_a_sink_in_one_of_its_partitions(tmp_path, kafka, driver):
    topic = create_topic(driver)
    inner_sink = FILE_SINK | {"path": "output/results/region=eu", "sink.rolling-policy.rollover-interval": "1 h"}
    (tmp_path / "job.sql").write_text(f"""{format_source(get_table_options(kafka, topic))}
        CREATE TABLE results (id INT, region STRING) PARTITIONED BY (region) WITH ({format_options(FILE_SINK)});
        CREATE TABLE eu_results (id INT) WITH ({format_options(inner_sink)});
        CREATE VIEW hours AS SELECT MAX(id) AS id FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' HOUR)
        GROUP BY window_start, window_end;
        INSERT INTO results SELECT id, 'us' FROM hours;
        INSERT INTO eu_results SELECT id FROM hours;""")
    results = tmp_path / "output/results"

    def read_published_checkpoint_id():
        return max((int(path.name.rpartition("-")[2]) for path in results.glob("_lockstep/published-*")), default=0)

    with RunningJob(tmp_path) as job:
        driver.produce(topic, [Message(format_event(0))])
        for hour in (1, 2, 3):
            driver.produce(topic, [Message(format_event(hour))])
            job.wait_until(lambda hour=hour: len(read_partitions(results).get("region=us", [])) == hour, "the row")
            job.wait_for_checkpoints(2)
        first_checkpoint_id = min(int(path.name.split("-")[2]) for path in results.glob("region=us/part-*"))
        assert not list(results.glob("region=eu/part-*"))
        assert read_watermark(results) < HOUR_MS - 1
        assert read_published_checkpoint_id() < first_checkpoint_id
        job.stop()
    assert len(read_partitions(results)["region=eu"]) == 3
    assert read_watermark(results) == 3 * HOUR_MS
    assert read_published_checkpoint_id() >= first_checkpoint_id


def test_only_a_partition_that_contains_an_inner_sink_waits_for_it(tmp_path, kafka, driver):
    topic = create_topic(driver)
    results = tmp_path / "output/results"
    inner_path = results / "kind=daily/period_start=1970-01-01"
    inner_sink = FILE_SINK | {"path": inner_path, "sink.rolling-policy.rollover-interval": "1 h"}
    (tmp_path / "job.sql").write_text(f"""{format_source(get_table_options(kafka, topic))}
        {format_periodic_sink("daily", "1 d", "yyyy-MM-dd")}
        CREATE TABLE corrections (id INT) WITH ({format_options(inner_sink)});
        INSERT INTO corrections SELECT id FROM events WHERE id < 24;""")
    driver.produce(topic, [Message(format_event(hour)) for hour in (1, 25, 49)])
    with RunningJob(tmp_path) as job:
        job.wait_until((results / "kind=daily/period_start=1970-01-02/_SUCCESS").exists, "the second success file")
        assert not (inner_path / "_SUCCESS").exists()
