"""`lockstep reference` reads an unbounded Kafka table up to where it ends at the start."""

import json

import pytest
from kafka_driver import Message
from kafka_jobs import create_topic, get_table_options, read_file_rows, write_job
from lockstep_command import run_lockstep

pytestmark = pytest.mark.xdist_group("kafka_reference")

QUERY = """SELECT SECOND(window_end), COUNT(*) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
GROUP BY window_start, window_end"""


@pytest.mark.parametrize(
    ("options", "expected_counts"), [([], {10: 20}), (["--end-input"], {10: 20, 20: 15, 30: 5})], ids=["open", "ended"]
)
def test_windows_fire_up_to_the_slowest_partition(kafka, driver, tmp_path, options, expected_counts):
    topic = create_topic(driver, 2)
    for partition, row_count in enumerate((25, 15)):
        times = [f"2024-01-01 00:00:{second:02}" for second in range(row_count)]
        driver.produce(topic, [Message(json.dumps({"ts": time}), partition) for time in times])
    write_job(
        tmp_path,
        get_table_options(kafka, topic),
        source_columns="ts TIMESTAMP(3), WATERMARK FOR ts AS ts",
        sink_columns="end_second BIGINT, row_count BIGINT",
        query=QUERY,
    )
    run_lockstep(tmp_path, "reference", "job.sql", *options, timeout=120)
    assert {row["end_second"]: row["row_count"] for row in read_file_rows(tmp_path)} == expected_counts
