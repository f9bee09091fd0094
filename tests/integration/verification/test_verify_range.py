"""`lockstep verify` for a range of windows and a sample of keys."""

import json
import random
import re

import pytest
from background_process import RunningJob
from kafka_driver import Message
from kafka_jobs import create_topic, get_table_options, read_file_rows, write_job
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, run_lockstep
from vireo_workload import WORKLOAD_DIRECTORY

pytestmark = pytest.mark.xdist_group("verify_range")

DIFFERENT_STATUS = 1
MINUTE_MS = 60_000
RECORDS_PER_MINUTE = 600
COLUMNS = (
    "account INT, amount DOUBLE, time_ms BIGINT, event_time AS TO_TIMESTAMP_LTZ(time_ms, 3), "
    "WATERMARK FOR event_time AS event_time - INTERVAL '1' SECOND"
)
WINDOWS = {
    "hop": "HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '5' SECOND, INTERVAL '10' SECOND)",
    "session": "SESSION(TABLE events PARTITION BY account, DESCRIPTOR(event_time), INTERVAL '2' SECOND)",
}
RANGE_START, RANGE_END = "1970-01-01 00:02:20", "1970-01-01 00:03:30"
RANGE_OPTIONS = ["--from", RANGE_START, "--until", RANGE_END]


def make_minute_of_messages(minute):
    """One record in ten is delayed by more than the watermark. The sums depend on the order of the records."""
    generator = random.Random(minute)
    for index in range(RECORDS_PER_MINUTE):
        time_ms = minute * MINUTE_MS + index * MINUTE_MS // RECORDS_PER_MINUTE
        time_ms -= generator.randrange(8000 if generator.random() < 0.1 else 500)
        event = {"account": generator.randrange(20), "amount": generator.random(), "time_ms": time_ms}
        yield Message(json.dumps(event), index % 2)


def verify_job(directory, *options, expected_status=0):
    result = run_lockstep(directory, "verify", "job.sql", *options, expected_status=expected_status)
    return result.stdout + result.stderr


def count_verified_rows(directory, *options):
    return int(re.search(r"verified: (\d+) committed rows", verify_job(directory, *options))[1])


@pytest.mark.parametrize("window", WINDOWS)
def test_range_is_verified_after_the_first_records_have_expired(window, kafka, driver, tmp_path):
    topic = create_topic(driver, 2)
    write_job(
        tmp_path,
        get_table_options(kafka, topic),
        source_columns=COLUMNS,
        sink_columns="window_start TIMESTAMP(3), window_end TIMESTAMP(3), account INT, total DOUBLE",
        query=f"SELECT window_start, window_end, account, SUM(amount) FROM TABLE({WINDOWS[window]}) "
        "GROUP BY window_start, window_end, account",
    )
    # Each attempt records the positions of its first checkpoint, which here precedes its minute.
    for minute in range(5):
        with RunningJob(tmp_path) as job:
            job.wait_until(
                lambda minute=minute: len(list(tmp_path.glob(".lockstep/positions/*/0*"))) > minute, "the positions"
            )
            driver.produce(topic, list(make_minute_of_messages(minute)))
            end = f"1970-01-01 00:0{minute}:55"
            job.wait_until(
                lambda end=end: any(row["window_end"] >= end for row in read_file_rows(tmp_path)), "the windows"
            )
            job.stop()
    for partition in range(2):
        driver.delete_records(topic, partition, RECORDS_PER_MINUTE // 2 + 100)

    verify_job(tmp_path, expected_status=FAILED_STATUS)
    verify_job(tmp_path, "--from", "1970-01-01 00:01:30", expected_status=FAILED_STATUS)
    assert "nothing was verified" in verify_job(tmp_path, "--from", "1970-01-02", expected_status=REFUSED_STATUS)
    rows = [
        row for row in read_file_rows(tmp_path) if row["window_start"] >= RANGE_START and row["window_end"] <= RANGE_END
    ]
    assert count_verified_rows(tmp_path, *RANGE_OPTIONS) == len(rows)
    assert 0 < count_verified_rows(tmp_path, *RANGE_OPTIONS, "--sample", 3) < len(rows)

    for path in tmp_path.glob("output/results/part-*"):
        path.write_text(
            "".join(line for line in path.read_text().splitlines(keepends=True) if json.loads(line) not in rows)
        )
    assert f"{len(rows)} of {len(rows)} due rows are missing" in verify_job(
        tmp_path, *RANGE_OPTIONS, expected_status=DIFFERENT_STATUS
    )
    verify_job(tmp_path, *RANGE_OPTIONS, "--sample", 3, expected_status=DIFFERENT_STATUS)
    assert count_verified_rows(tmp_path, "--from", RANGE_END) > 0


@pytest.mark.parametrize("order", ["watermark", "append"])
def test_sample_of_vireo_keeps_the_watermarks_of_the_excluded_rows(order, tmp_path):
    source = f"'vireo-generator', 'scale' = '0.002', 'partitions' = '4', 'duration' = '40 s', 'scan.order' = '{order}'"
    sql = (WORKLOAD_DIRECTORY / "job.sql").read_text()
    (tmp_path / "job.sql").write_text(re.sub(r"'filesystem',\s*'path' = 'input[^']*'", source, sql))
    assert " 0 late rows" not in run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2).stderr
    options = ["--sample", 40, "--parallelism", 3]
    assert 0 < count_verified_rows(tmp_path, *options, "--keyed-only") < count_verified_rows(tmp_path, *options)
