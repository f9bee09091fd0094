"""A transaction that exceeds `scan.order.max-append-delay` takes effect at its marker, also if it lasts under 1 s."""

import json
import time

import pytest
from kafka_driver import Message
from kafka_jobs import BOUNDED, FILE_SINK, create_topic, format_options, get_table_options, read_file_rows, run_job

TICK_MS = 200


@pytest.mark.parametrize("min_duration_ms", [600, 1500])
def test_a_backlog_orders_a_short_transaction_by_its_marker(min_duration_ms, kafka, driver, tmp_path):
    """A live job reads the plain record first. A slow commit can only hide the bug, and 1,500 ms is the control."""
    topic = create_topic(driver, 2)
    transaction = {"transactional.id": topic}
    start_ms = (round(time.time() * 1000) + 4000) // TICK_MS * TICK_MS
    driver.produce(topic, [Message(json.dumps({"k": 0, "id": 1}), 0, timestamp=start_ms)], transaction)
    driver.produce(topic, [Message(json.dumps({"k": 0, "id": 2}), 1, timestamp=start_ms + TICK_MS)])
    time.sleep(max((start_ms + min_duration_ms) / 1000 - time.time(), 0))
    driver.produce(topic, [], transaction, "commit")
    options = get_table_options(kafka, topic) | BOUNDED
    options |= {"properties.isolation.level": "read_committed", "scan.order.max-append-delay": "200 ms"}
    (tmp_path / "job.sql").write_text(
        f"CREATE TABLE events (k BIGINT, id BIGINT, arrival AS PROCTIME()) WITH ({format_options(options)});\n"
        f"CREATE TABLE results (k BIGINT, id BIGINT) WITH ({format_options(FILE_SINK)});\n"
        "INSERT INTO results SELECT k, id FROM "
        "(SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY arrival) AS row_index FROM events) "
        "WHERE row_index = 1;\n"
    )
    run_job(tmp_path)
    assert read_file_rows(tmp_path) == [{"k": 0, "id": 2}]
