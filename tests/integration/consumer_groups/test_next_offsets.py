"""The next offsets of a stopped job follow the rows of its stateless queries."""

import json

from cluster_client import get_status, start_node, submit_job, wait_for_nodes
from kafka_driver import Message
from lockstep_command import read_committed_rows, run_lockstep
from server_process import wait_until
from tumble_jobs import START_MS, EventTopic, declare_sink, format_insert


def test_the_next_offsets_follow_the_stateless_rows_while_a_window_query_lags(kafka, driver, tmp_path):
    """In watermark order, the empty partition 1 holds the window query at the start of partition 0."""
    topic = EventTopic(kafka, driver, partition_count=2)
    topic.produce_seconds(range(25))
    sql = topic.declare_table(options={"scan.order": "watermark"}) + declare_sink("totals") + format_insert("totals")
    sql += declare_sink("copies") + "INSERT INTO copies SELECT CAST(ts AS TIMESTAMP(3)), ms FROM events;\n"
    (tmp_path / "job.sql").write_text(sql)
    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        submit_job(tmp_path, "job.sql")
        wait_until(lambda: len(read_committed_rows(tmp_path / "output").get("copies", [])) == 25, "25 copied rows")
        run_lockstep(tmp_path, "stop", "job")
        entries = get_status(tmp_path, "job")["next_offsets"]
    assert [entry["specific_offsets"] for entry in entries] == ["partition:0,offset:25;partition:1,offset:0"]


def test_a_stop_inside_a_record_names_the_row_instead_of_offsets(kafka, driver, tmp_path):
    """In watermark order, the row of second 4 in partition 1 holds back the later rows of the record in partition 0."""
    topic = EventTopic(kafka, driver, partition_count=2)
    rows = [{"k": "a", "ms": START_MS + 1000 * second} for second in range(10)]
    driver.produce(topic.name, [Message(json.dumps(rows), 0)])
    topic.produce_seconds([4], partition=1)
    options = {"scan.order": "watermark"}
    sql = topic.declare_table(options=options) + declare_sink("totals") + format_insert("totals")
    (tmp_path / "job.sql").write_text(sql)
    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        submit_job(tmp_path, "job.sql")
        wait_until(lambda: get_status(tmp_path, "job").get("input_events") == 7, "a checkpoint of 7 rows")
        run_lockstep(tmp_path, "stop", "job")
        (entry,) = get_status(tmp_path, "job")["next_offsets"]
        text = run_lockstep(tmp_path, "status", "job").stdout
    assert entry["specific_offsets"] is None
    assert entry["positions"] == [
        {"partition": f"{topic.name}-0", "offset": 0, "row_index": 6},
        {"partition": f"{topic.name}-1", "offset": 1, "row_index": 0},
    ]
    assert f"{topic.name}-0 at offset 0 after 6 rows" in text
