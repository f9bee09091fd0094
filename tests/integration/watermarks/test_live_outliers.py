"""In watermark order, a future event time in a topic loses no other record, whenever its successors arrive."""

import pytest
from event_jobs import ObservedJob, list_audit_records, verify_job
from kafka_jobs import BOUNDED, run_job
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window

pytestmark = pytest.mark.xdist_group("live_outliers")

OPTIONS = {"scan.order": "watermark"}
QUERY = declare_sink("totals") + format_insert("totals")


@pytest.fixture
def topic(kafka, driver):
    return EventTopic(kafka, driver, partition_count=2)


@pytest.mark.parametrize("node_count", [1, 2])
def test_successors_after_a_restart_refute_an_outlier(node_count, topic, tmp_path):
    sql = topic.declare_table(options=OPTIONS) + QUERY
    topic.produce_seconds([*range(5), 3600], 0)
    topic.produce_seconds(range(15), 1)
    run_until_window(tmp_path, sql, "totals", 0, "--nodes", node_count)
    topic.produce_seconds(range(10, 45), 0)
    topic.produce_seconds(range(15, 45), 1)
    run_until_window(tmp_path, sql, "totals", 30, "--nodes", node_count)
    assert read_totals(tmp_path, "totals") == {0: 15, 10: 20, 20: 20, 30: 20}
    assert list_audit_records(tmp_path) == [("outlier", 0, 5)]
    verify_job(tmp_path)


def test_idleness_does_not_raise_the_watermark_to_an_outlier_with_one_successor(topic, tmp_path):
    sql = topic.declare_table(options=OPTIONS | {"scan.watermark.idle-timeout": "1 s"}) + QUERY
    topic.produce_seconds([*range(5), 3600, 15], 0)
    run_until_window(tmp_path, sql, "totals", 0)
    topic.produce_seconds(range(16, 35), 0)
    run_until_window(tmp_path, sql, "totals", 10)
    assert read_totals(tmp_path, "totals")[10] == 5
    verify_job(tmp_path)


def test_a_sparse_partition_holds_no_window_and_has_no_outlier(topic, tmp_path):
    sql = topic.declare_table(options=OPTIONS) + QUERY
    topic.produce_seconds([0, 100], 0)
    for begin in (0, 45):
        topic.produce_seconds(range(begin, begin + 45), 1)
        run_until_window(tmp_path, sql, "totals", begin // 10 * 10 + 30)
    topic.produce_seconds(range(90, 150), 1)
    run_until_window(tmp_path, sql, "totals", 80)
    assert read_totals(tmp_path, "totals") == dict.fromkeys(range(0, 90, 10), 10) | {0: 11}
    assert list_audit_records(tmp_path) == []
    verify_job(tmp_path)


def test_an_added_query_omits_the_window_of_a_deferred_record(topic, tmp_path):
    sql = topic.declare_table(options=OPTIONS) + QUERY
    topic.produce_seconds([0, 55], 0)
    topic.produce_seconds(range(15), 1)
    run_until_window(tmp_path, sql, "totals", 0)
    topic.produce_seconds([80], 0)
    topic.produce_seconds(range(15, 80), 1)
    run_until_window(tmp_path, sql + declare_sink("added") + format_insert("added"), "added", 60, "--allow-changes")
    assert read_totals(tmp_path, "totals")[50] == 11
    assert 50 not in read_totals(tmp_path, "added")


def test_a_bounded_topic_has_the_outlier_rule(topic, tmp_path):
    topic.produce_seconds([*range(5), 3000, *range(5, 30)], 0)
    topic.produce_seconds(range(30), 1)
    (tmp_path / "job.sql").write_text(topic.declare_table(options=OPTIONS | BOUNDED) + QUERY)
    run_job(tmp_path)
    assert read_totals(tmp_path, "totals") == {0: 20, 10: 20, 20: 20, 3000: 1}
    verify_job(tmp_path)


def test_only_a_union_of_single_partitions_has_the_outlier_rule(kafka, driver, tmp_path):
    """Flink drops the successors in a query that reads one partition, whereas in the union the other holds them."""
    topic, other_topic = EventTopic(kafka, driver), EventTopic(kafka, driver)
    topic.produce_seconds([*range(5), 3600, *range(5, 35)])
    other_topic.produce_seconds(range(35))
    sql = topic.declare_table(options=OPTIONS) + other_topic.declare_table("others", OPTIONS) + QUERY
    sql += "CREATE VIEW all_events AS SELECT * FROM events UNION ALL SELECT * FROM others;\n"
    (tmp_path / "job.sql").write_text(sql + declare_sink("united") + format_insert("united", "all_events"))
    with ObservedJob(tmp_path) as job:
        job.wait_until(
            lambda: 20 in read_totals(tmp_path, "united") and read_totals(tmp_path, "totals"), "both queries"
        )
        job.stop()
    assert read_totals(tmp_path, "united") == {0: 20, 10: 20, 20: 20}
    assert read_totals(tmp_path, "totals") == {0: 5}
    verify_job(tmp_path)
