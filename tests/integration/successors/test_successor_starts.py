"""Each record counts once across a job and its successor, or the successor is refused or fails."""

import json
import os

import pytest
from background_process import RunningJob
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver, Message
from kafka_jobs import BOUNDED, FILE_SINK, create_topic, format_options, get_table_options, make_messages
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, read_committed_rows, run_lockstep
from tumble_jobs import START_MS, EventTopic, declare_sink, format_insert, read_totals

pytestmark = pytest.mark.xdist_group("successor_starts")

UNTIL, AFTER = (f"SET 'lockstep.window-end.{name}' = '2024-01-01 00:00:30';\n" for name in ("until", "after"))


def run_in_sequence(directory, run_number, sql, expected_status=0):
    """Runs the successor of the previous run, and returns its log."""
    (directory / "job.sql").write_text(sql)
    options = ["--store", f"store-{run_number}", *(["--predecessor", f"store-{run_number - 1}"] if run_number else [])]
    return run_lockstep(directory, "run", "job.sql", *options, expected_status=expected_status, timeout=120).stderr


def declare_id_table(name, options):
    return f"CREATE TABLE {name} (id INT) WITH ({format_options(options)});\n"


def format_copy(sink_name, table, directory_name):
    sink = declare_id_table(sink_name, FILE_SINK | {"path": f"output/{directory_name}"})
    return f"{sink}INSERT INTO {sink_name} SELECT id FROM {table};\n"


def read_ids(directory, prefix):
    rows = read_committed_rows(directory / "output")
    return sorted(json.loads(row)["id"] for name in rows if name.startswith(prefix) for row in rows[name])


def get_end_options(offset):
    return {"scan.bounded.mode": "specific-offsets", "scan.bounded.specific-offsets": f"partition:0,offset:{offset}"}


def format_windows(topic, directory_name, options=None):
    sql = topic.declare_table(options=BOUNDED | (options or {}))
    return sql + declare_sink("totals", directory_name) + format_insert("totals")


@pytest.mark.parametrize("is_hinted", [True, False], ids=["changed_hint", "renamed_table"])
def test_each_query_continues_at_the_end_of_its_own_table(is_hinted, kafka, driver, tmp_path):
    topic = create_topic(driver)
    source = get_table_options(kafka, topic)
    for run_number in range(2):
        driver.produce(topic, make_messages(range(10 * run_number, 10 * run_number + 10)))
        end = get_end_options(10 * run_number + 7)
        sql = declare_id_table("events", source | BOUNDED) + declare_id_table(f"events_{run_number}", source | end)
        table = f"events /*+ OPTIONS({format_options(end)}) */" if is_hinted else f"events_{run_number}"
        sql += format_copy("recent", "events", f"recent-{run_number}")
        if run_number == 1:
            ambiguous_sql = sql + format_copy("renamed", table, "renamed")
            assert "ended at different offsets" in run_in_sequence(tmp_path, 1, ambiguous_sql, REFUSED_STATUS)
        run_in_sequence(tmp_path, run_number, sql + format_copy("settled", table, f"settled-{run_number}"))
    assert read_ids(tmp_path, "recent") == list(range(20))
    assert read_ids(tmp_path, "settled") == list(range(17))


def test_a_successor_notices_a_truncation_below_the_end_of_its_predecessor(require_micromamba, tmp_path):
    with KafkaCluster(tmp_path / "kafka") as kafka, KafkaDriver(kafka.get_bootstrap_servers()) as driver:
        topic, events = create_topic(driver), EventTopic(kafka, driver)

        def format_job(run_number, options=None):
            source = get_table_options(kafka, topic) | BOUNDED | (options or {})
            return declare_id_table("events", source) + format_copy("ids", "events", f"ids-{run_number}")

        driver.produce(topic, make_messages(range(5)))
        events.produce_seconds(range(20))
        log_paths = [next((kafka.directory / f"node-0/{name}-0").glob("*.log")) for name in (topic, events.name)]
        flushed_sizes = {path: path.stat().st_size for path in log_paths}
        driver.produce(topic, make_messages(range(5, 8)))
        events.produce_seconds(range(20, 25))
        run_in_sequence(tmp_path, 0, format_job(0))
        (tmp_path / "windows").mkdir()
        run_in_sequence(tmp_path / "windows", 0, UNTIL + format_windows(events, "first"))
        kafka.brokers[0].stop()
        for path, size in flushed_sizes.items():
            os.truncate(path, size)
        kafka.start_all()
        settings = {"client.id": "after-restart"}
        driver.produce(topic, make_messages(range(100, 107)), settings)

        assert "truncated to offset 5" in run_in_sequence(tmp_path, 1, format_job(1), FAILED_STATUS)
        entry = {"scan.skip.truncations": f"{topic}-0:5"}
        run_in_sequence(tmp_path, 1, format_job(1, entry))
        # An entry that the predecessor has applied has no further effect.
        for run_number, options in ((2, entry), (3, entry), (4, {})):
            driver.produce(topic, make_messages([105 + run_number]), settings)
            run_in_sequence(tmp_path, run_number, format_job(run_number, options))
        assert read_ids(tmp_path, "ids") == [*range(8), *range(100, 110)]

        times = [START_MS + 1000 * second for second in range(25, 45)]
        driver.produce(events.name, [Message(json.dumps({"k": "a", "ms": time}), 0) for time in times], settings)
        log = run_in_sequence(tmp_path / "windows", 1, AFTER + format_windows(events, "next"), REFUSED_STATUS)
        assert "truncated to offset 20" in log


def test_a_successor_at_a_boundary_needs_the_same_instant(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(50))
    run_in_sequence(tmp_path, 0, "SET 'table.local-time-zone' = 'UTC';\n" + UNTIL + format_windows(topic, "first"))
    sql = AFTER + format_windows(topic, "next")
    for zone in ("America/New_York", "Asia/Tokyo"):
        log = run_in_sequence(tmp_path, 1, f"SET 'table.local-time-zone' = '{zone}';\n{sql}", REFUSED_STATUS)
        assert "another 'table.local-time-zone'" in log
    run_in_sequence(tmp_path, 1, f"SET 'table.local-time-zone' = 'Europe/London';\n{sql}")
    assert read_totals(tmp_path, "next") == {30: 10, 40: 10}


@pytest.mark.parametrize("has_new_topic", [False, True], ids=["new_partition", "new_topic"])
def test_a_successor_at_a_boundary_searches_new_partitions(has_new_topic, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    options = {"topic": None, "topic-pattern": f"{topic.name}.*"}
    topic.produce_seconds(range(25))
    run_in_sequence(tmp_path, 0, UNTIL + format_windows(topic, "first", options))
    topic.produce_seconds(range(30, 40))
    if has_new_topic:
        topic.name += "-next"
        driver.create_topic(topic.name, 1)
    else:
        driver.grow_topic(topic.name, 2)
    partition = 0 if has_new_topic else 1
    topic.produce_seconds(range(25, 40), partition)
    log = run_in_sequence(tmp_path, 1, AFTER + format_windows(topic, "next", options), REFUSED_STATUS)
    assert f"partition {topic.name}-{partition} has the unread record at offset 0" in log


def test_the_join_interval_of_the_predecessor_decides_which_records_it_needed(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)

    def format_job(directory_name, interval_seconds):
        join = (
            "(SELECT a.k, a.ts FROM events a JOIN events b ON a.k = b.k "
            f"AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '{interval_seconds}' SECOND)"
        )
        return format_windows(topic, directory_name).replace("TABLE events, ", f"{join}, ")

    topic.produce_seconds(range(40))
    run_in_sequence(tmp_path, 0, UNTIL + format_job("first", 20))
    topic.produce_seconds(range(40, 70))
    assert "unread record at offset 40" in run_in_sequence(tmp_path, 1, AFTER + format_job("next", 5), REFUSED_STATUS)


@pytest.mark.parametrize("is_quiet", [False, True])
def test_a_successor_at_a_boundary_waits_for_a_lagging_partition(is_quiet, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver, partition_count=2)
    topic.produce_seconds(range(40))
    topic.produce_seconds(range(25), partition=1)
    run_in_sequence(tmp_path, 0, UNTIL + format_windows(topic, "first"))
    sql = AFTER + format_windows(topic, "next")
    assert f"partition {topic.name}-1 has not passed" in run_in_sequence(tmp_path, 1, sql, REFUSED_STATUS)
    if is_quiet:
        run_in_sequence(tmp_path, 1, AFTER + format_windows(topic, "next", {"scan.watermark.idle-timeout": "1 h"}))
        assert read_totals(tmp_path, "next") == {30: 10}
    else:
        topic.produce_seconds(range(25, 40), partition=1)
        assert "unread record at offset 25" in run_in_sequence(tmp_path, 1, sql, REFUSED_STATUS)


@pytest.mark.parametrize(("delay", "next_delay"), [(30, 1), (1, 30)])
def test_the_watermark_delay_of_the_predecessor_decides_which_records_are_late(
    delay, next_delay, kafka, driver, tmp_path
):
    topic = EventTopic(kafka, driver)

    def format_job(directory_name, delay_seconds):
        return format_windows(topic, directory_name).replace("'1' SECOND", f"'{delay_seconds}' SECOND")

    topic.produce_seconds(range(33))
    run_in_sequence(tmp_path, 0, UNTIL + format_job("first", delay))
    topic.produce_seconds([*range(25, 30), *range(33, 70)])
    sql = AFTER + format_job("next", next_delay)
    if delay == 30:
        assert "unread record at offset 33" in run_in_sequence(tmp_path, 1, sql, REFUSED_STATUS)
    else:
        run_in_sequence(tmp_path, 1, sql)
        assert read_totals(tmp_path, "next") == dict.fromkeys(range(30, 70, 10), 10)


@pytest.mark.parametrize(
    ("order", "outlier_second", "unread_seconds", "message"),
    [
        pytest.param("append", 2**32, range(20, 45), "unread record at offset 21", id="beyond_max_lead"),
        pytest.param("append", 2**32, [], "has passed the boundary", id="beyond_max_lead_without_later_record"),
        pytest.param("watermark", 600, range(20, 45), "unread record at offset 21", id="refuted_jump"),
    ],
)
def test_an_outlier_does_not_pass_the_boundary(order, outlier_second, unread_seconds, message, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds([*range(10), outlier_second, *range(10, 20)])
    options = {"scan.order": order}
    run_in_sequence(tmp_path, 0, UNTIL + format_windows(topic, "first", options))
    topic.produce_seconds(unread_seconds)
    assert message in run_in_sequence(tmp_path, 1, AFTER + format_windows(topic, "next", options), REFUSED_STATUS)


@pytest.mark.parametrize(
    ("unread_seconds", "is_accepted"),
    [
        pytest.param([*range(60, 80), 15, *range(80, 90)], True, id="one_straggler"),
        pytest.param([60, *[15] * 7, *range(61, 90)], True, id="seven_stragglers"),
        pytest.param([60, *[15] * 8, *range(61, 90)], False, id="eight_stragglers"),
        pytest.param([60, 15, *range(61, 90), *[20] * 8, 90], False, id="refuted_later"),
        pytest.param([60, 15], False, id="last_row"),
    ],
)
def test_only_a_refuted_jump_keeps_a_straggler_from_being_late(unread_seconds, is_accepted, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds([*range(26), *range(35, 60)])
    options = {"scan.order": "watermark"}
    run_in_sequence(tmp_path, 0, UNTIL + format_windows(topic, "first", options))
    topic.produce_seconds(unread_seconds)
    log = run_in_sequence(
        tmp_path, 1, AFTER + format_windows(topic, "next", options), 0 if is_accepted else REFUSED_STATUS
    )
    if is_accepted:
        assert read_totals(tmp_path, "first") == {0: 10, 10: 10, 20: 6}
        assert read_totals(tmp_path, "next") == {30: 5} | dict.fromkeys(range(40, 90, 10), 10)
    else:
        assert f"unread record at offset {51 + unread_seconds.index(15)}," in log


def test_a_future_kafka_timestamp_does_not_pass_the_boundary(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver, settings={"message.timestamp.after.max.ms": 2**62})
    future_ms = START_MS + 1000 * 2**32
    topic.produce_seconds(range(10))
    driver.produce(topic.name, [Message(json.dumps({"k": "a", "ms": future_ms}), 0, timestamp=future_ms)])
    topic.produce_seconds(range(10, 20))
    run_in_sequence(tmp_path, 0, UNTIL + format_windows(topic, "first"))
    topic.produce_seconds(range(20, 45))
    assert "unread record at offset 21" in run_in_sequence(
        tmp_path, 1, AFTER + format_windows(topic, "next"), REFUSED_STATUS
    )


@pytest.mark.parametrize(
    ("seconds", "partition"), [([596], 0), (range(601, 617), 1)], ids=["other_partition", "later_rows"]
)
def test_a_last_jump_passes_the_boundary_only_once_it_is_confirmed(seconds, partition, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver, partition_count=2)
    topic.produce_seconds(range(45), partition=0)
    topic.produce_seconds([*range(20), 600], partition=1)
    options = {"scan.order": "watermark"}
    run_in_sequence(tmp_path, 0, UNTIL + format_windows(topic, "first", options))
    sql = AFTER + format_windows(topic, "next", options)
    assert "1 has not passed the boundary" in run_in_sequence(tmp_path, 1, sql, REFUSED_STATUS)
    topic.produce_seconds(seconds, partition=partition)
    run_in_sequence(tmp_path, 1, sql)
    assert read_totals(tmp_path, "first") == {0: 20, 10: 20, 20: 10}


def test_a_successor_waits_for_the_trailing_rows_of_its_predecessor(kafka, driver, tmp_path):
    """The unmatched record of second 25 follows a newer one of its key, so its padded row is due after that one's."""
    topic = EventTopic(kafka, driver)

    def format_job(directory_name):
        return (
            topic.declare_table().replace("'1' SECOND", "'30' SECOND")
            + declare_sink("totals", directory_name)
            + """CREATE VIEW joined AS SELECT a.ms, b.ms AS other_ms, a.ts FROM events a
            LEFT JOIN (SELECT * FROM events WHERE price < 0) b
            ON a.k = b.k AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '10' SECOND;
            INSERT INTO totals SELECT window_start, COALESCE(other_ms, ms)
            FROM TUMBLE(TABLE joined, DESCRIPTOR(ts), INTERVAL '10' SECOND);"""
        )

    def run_predecessor(output_second, row_count):
        def has_passed():
            try:
                marker = json.loads(max(tmp_path.glob("output/first/_lockstep/complete-*")).read_text())
            except (FileNotFoundError, ValueError):  # There is none yet, or the next one has replaced it.
                return False
            return marker["output_watermark"] >= START_MS + 1000 * output_second

        (tmp_path / "job.sql").write_text(UNTIL + format_job("first"))
        with RunningJob(tmp_path, "--store", "store-0") as job:
            job.wait_until(has_passed, f"the output watermark at second {output_second}")
            job.stop()
        assert len(read_committed_rows(tmp_path / "output").get("first", [])) == row_count

    topic.produce_seconds([45, 25])
    topic.produce_seconds([80], k="b")
    run_predecessor(35, row_count=0)
    (tmp_path / "job.sql").write_text(AFTER + format_job("next"))
    preview = ["run", "job.sql", "--store", "store-1", "--predecessor", "store-0", "--dry-run"]
    assert "has not emitted every window" in run_lockstep(tmp_path, *preview, expected_status=REFUSED_STATUS).stderr
    topic.produce_seconds([500], k="b")
    run_predecessor(400, row_count=1)
    (tmp_path / "job.sql").write_text(AFTER + format_job("next"))
    run_lockstep(tmp_path, *preview)


@pytest.mark.parametrize("has_unread_record", [True, False])
def test_a_watermark_without_a_known_delay_decides_which_records_are_late(has_unread_record, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)

    def cap_watermark(sql):
        return sql.replace("AS ts - INTERVAL '1'", "AS LEAST(ts, TO_TIMESTAMP_LTZ(received_ms, 3)) - INTERVAL '30'")

    topic.produce_seconds(range(33))
    run_in_sequence(tmp_path, 0, UNTIL + cap_watermark(format_windows(topic, "first")))
    # Only a record after second 59 makes the straggler late.
    topic.produce_seconds([*range(33, 58), 25, *range(58, 70)] if has_unread_record else [*range(33, 70), 25])
    sql = AFTER + format_windows(topic, "next")
    assert "'received_ms'" in run_in_sequence(tmp_path, 1, sql.replace("received_ms BIGINT, ", ""), REFUSED_STATUS)
    reordered_sql = sql.replace("received_ms BIGINT, ", "").replace("k STRING, ", "received_ms BIGINT, k STRING, ")
    if has_unread_record:
        for successor_sql in (cap_watermark(sql), reordered_sql):
            assert "unread record at offset 58" in run_in_sequence(tmp_path, 1, successor_sql, REFUSED_STATUS)
    else:
        run_in_sequence(tmp_path, 1, reordered_sql)
        assert read_totals(tmp_path, "next") == dict.fromkeys(range(30, 70, 10), 10)
