"""The windows of a key, and of a partition, are published in order whichever shards compute them."""

import json
import random
from collections import defaultdict

import pytest
from background_process import RunningJob
from event_jobs import format_event
from kafka_driver import Message
from kafka_jobs import create_topic, format_options, get_table_options
from lockstep_command import REFUSED_STATUS, run_lockstep
from upsert_jobs import TOTALS, consume_totals, get_upsert_options, produce_seconds, write_upsert_job

pytestmark = pytest.mark.xdist_group("window_order")
CLOCK_CHANGE_MS = 1741503600000  # 2025-03-09 02:00 in America/New_York.
MINUTE_MS = 60_000
SOURCE = """
CREATE TABLE {0} (k INT, u INT, ms BIGINT, t AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR t AS t)
WITH ('connector' = 'filesystem', 'path' = '{0}.json', 'format' = 'json');"""
HOP = "HOP(TABLE bids, DESCRIPTOR(t), INTERVAL '5' MINUTE, INTERVAL '30' MINUTE)"
TUMBLE = "TUMBLE(TABLE bids, DESCRIPTOR(t), INTERVAL '5' MINUTE)"
GROUP = "GROUP BY k, window_start, window_end"
QUERIES = {
    "hop_distinct": f"SELECT 'bids', k, window_end, COUNT(DISTINCT u) FROM {HOP} {GROUP}",
    "tumble_distinct": f"SELECT 'bids', k, window_end, COUNT(DISTINCT u) FROM {TUMBLE} {GROUP}",
    "above_top_n": f"""SELECT 'bids', k, window_end, COUNT(*) FROM (SELECT *, ROW_NUMBER() OVER (
        PARTITION BY window_start, window_end, k ORDER BY ms) AS r FROM {TUMBLE}) WHERE r <= 2 {GROUP}""",
}


def write_job(directory, options, key, queries, times, key_count=500):
    generator = random.Random(1)
    records = (
        json.dumps({"k": generator.randrange(key_count), "u": generator.randrange(50), "ms": ms}) for ms in times
    )
    (directory / "bids.json").write_text("\n".join(records))
    (directory / "wins.json").write_text(json.dumps({"k": 0, "u": 0, "ms": times[0]}))
    (directory / "job.sql").write_text(
        f"SET 'table.local-time-zone' = 'America/New_York'; {SOURCE.format('bids')} {SOURCE.format('wins')}"
        f"CREATE TABLE results (source STRING, k INT, window_end TIMESTAMP(3), n BIGINT {key}) "
        f"WITH ({format_options(options)});" + "".join(f"INSERT INTO results {query};" for query in queries)
    )


def count_unordered_groups(messages, get_group):
    window_ends = defaultdict(list)
    for message in messages:
        window_ends[get_group(message)].append(json.loads(message.value)["window_end"])
    assert window_ends
    return sum(ends != sorted(ends) for ends in window_ends.values())


@pytest.mark.parametrize("query_name", QUERIES)
def test_a_key_ends_with_its_last_window_beside_another_insert(kafka, driver, tmp_path, query_name):
    topic = create_topic(driver, 3)
    queries = [QUERIES[query_name], QUERIES[query_name].replace("bids", "wins")]
    times = range(0, 30 * MINUTE_MS, 30)
    key = ", PRIMARY KEY (source, k) NOT ENFORCED"
    write_job(tmp_path, get_upsert_options(kafka, topic), key, queries, times, key_count=20_000)
    assert "Order the windows" in run_lockstep(tmp_path, "explain", "job.sql").stdout
    options = ["--parallelism", 2, "--memory-limit", "16MiB", "--checkpoint-interval", "20ms"]
    run_lockstep(tmp_path, "run", "job.sql", *options)
    assert count_unordered_groups(driver.consume(topic), lambda message: message.key) == 0
    run_lockstep(tmp_path, "verify", "job.sql")


@pytest.mark.parametrize("has_key", [False, True])
def test_windows_of_a_skipped_hour_ascend_by_their_end(kafka, driver, tmp_path, has_key):
    topic = create_topic(driver, 2)
    options = get_upsert_options(kafka, topic) if has_key else get_table_options(kafka, topic)
    query = QUERIES["hop_distinct"] if has_key else f"SELECT 'bids', k, window_end, COUNT(*) FROM {HOP} {GROUP}"
    times = range(CLOCK_CHANGE_MS - 60 * MINUTE_MS, CLOCK_CHANGE_MS + 30 * MINUTE_MS, 1000)
    write_job(tmp_path, options, ", PRIMARY KEY (k) NOT ENFORCED" if has_key else "", [query], times)
    run_lockstep(tmp_path, "run", "job.sql", "--nodes", 3, "--parallelism", 1)
    assert count_unordered_groups(driver.consume(topic), lambda message: message.partition) == 0


def test_the_fixed_partitioner_keeps_a_key_in_one_partition(kafka, driver, tmp_path):
    topics = (create_topic(driver), create_topic(driver, 3))
    write_upsert_job(tmp_path, kafka, topics, "k", TOTALS.format(10), sink_options={"sink.partitioner": "fixed"})
    for window_count, node_count in enumerate((3, 2), 1):
        produce_seconds(driver, topics[0], [10 * window_count - 5, 10 * window_count + 2], 100)
        with RunningJob(tmp_path, "--nodes", node_count) as job:
            job.wait_until(lambda count=100 * window_count: len(driver.consume(topics[1])) == count, "a window")
            job.stop()
    assert len({(message.key, message.partition) for message in driver.consume(topics[1])}) == 100


@pytest.mark.parametrize(
    ("key_columns", "edited_key_columns", "edited_options"),
    [
        ("window_start, k", "k, window_start", {}),
        ("window_start, k", "window_start, k", {"key.json.timestamp-format.standard": "ISO-8601"}),
        ("window_start, k", "window_start, k", {"sink.partitioner": "fixed"}),
        ("window_start, k", "k", {}),
    ],
)
def test_an_edit_cannot_move_the_messages_of_a_key(
    kafka, driver, tmp_path, key_columns, edited_key_columns, edited_options
):
    topics = (create_topic(driver), create_topic(driver, 3))
    driver.produce(topics[0], [Message(format_event(second)) for second in (1, 2, 7)])
    write_upsert_job(tmp_path, kafka, topics, key_columns, TOTALS.format(5))
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: consume_totals(driver, topics[1]) == [[2]], "the first total")
        job.stop()
    write_upsert_job(tmp_path, kafka, topics, edited_key_columns, TOTALS.format(5), sink_options=edited_options)
    result = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", expected_status=REFUSED_STATUS, timeout=60)
    assert "move the sink to a new topic" in result.stderr

    topics = (topics[0], create_topic(driver, 3))
    write_upsert_job(tmp_path, kafka, topics, edited_key_columns, TOTALS.format(5), sink_options=edited_options)
    driver.produce(topics[0], [Message(format_event(12))])
    with RunningJob(tmp_path, "--allow-changes") as job:
        job.wait_until(lambda: consume_totals(driver, topics[1]) == [[3]], "the total of the whole period")
