"""An interval join that is divided by key gives the reference's rows where its keys interact through late rows."""

import json
from random import Random

import pytest
from event_jobs import FILE_SOURCE, ObservedJob, write_partitions
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options
from lockstep_command import read_committed_rows, run_lockstep

PARTITION_COUNT = 3
START_MS = 1735689600000
APPEND_ORDER = {"scan.order": "append", "scan.order.timestamp-column": "clock"}


def generate_events(random):
    """Early rows delay their keys' timers. One side at a time is too late unless `expiration` is stale."""
    late_side = 0
    for index in range(6000):
        late_side ^= random.random() < 0.01
        side = random.randrange(2)
        offset_ms = -25 if side == late_side and random.random() < 0.95 else random.choice((0, 100))
        clock = START_MS + index
        event_ms = clock + offset_ms - random.randrange(20)
        yield json.dumps({"id": index, "side": side, "k": random.randrange(4), "clock": clock, "ms": event_ms})


def format_join(join_type):
    return (
        f"(SELECT * FROM events WHERE side = 0) a {join_type} JOIN (SELECT * FROM events WHERE side = 1) b "
        "ON a.k = b.k AND MOD(a.id + b.id, 4) > 0 "
        "AND b.t BETWEEN a.t - INTERVAL '0.004' SECOND AND a.t + INTERVAL '0.008' SECOND"
    )


def format_job(source_options):
    queries = {name.lower(): f"SELECT a.id, b.id FROM {format_join(name)}" for name in ("INNER", "FULL")}
    queries["windows"] = (
        "SELECT COUNT(*), SUM(id) FROM TABLE(TUMBLE(TABLE padded, DESCRIPTOR(t), INTERVAL '0.002' SECOND)) "
        "GROUP BY window_start, window_end"
    )
    queries["timers"] = (
        "SELECT a.id, b.id FROM events a JOIN (SELECT k, window_time, MAX(id) AS id "
        "FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '0.010' SECOND)) "
        "GROUP BY k, window_start, window_end, window_time) b "
        "ON a.k = b.k AND a.t BETWEEN b.window_time - INTERVAL '0.030' SECOND "
        "AND b.window_time + INTERVAL '0.005' SECOND"
    )
    sql = f"""SET 'pipeline.auto-watermark-interval' = '5 ms';
        CREATE TABLE events (id BIGINT, side INT, k INT, clock BIGINT, ms BIGINT, t AS TO_TIMESTAMP_LTZ(ms, 3),
          WATERMARK FOR t AS TO_TIMESTAMP_LTZ(clock, 3)) WITH ({format_options(FILE_SOURCE | source_options)});
        CREATE VIEW padded AS SELECT a.id, a.t FROM {format_join("LEFT")};"""
    for name, query in queries.items():
        sink_options = format_options({"connector": "filesystem", "path": f"output/{name}_rows", "format": "csv"})
        sql += f"CREATE TABLE {name}_rows (x BIGINT, y BIGINT) WITH ({sink_options}); INSERT INTO {name}_rows {query};"
    return sql


@pytest.mark.parametrize("source_options", [{}, APPEND_ORDER], ids=["watermark", "append"])
@pytest.mark.parametrize(
    "options", [["--nodes=3", "--parallelism=2"], ["--parallelism=4", "--memory-limit=1KiB"]], ids=["nodes", "spilled"]
)
def test_very_late_rows_match_as_in_the_reference(source_options, options, tmp_path):
    events = list(generate_events(Random(1)))
    write_partitions(tmp_path / "input", [events[index::PARTITION_COUNT] for index in range(PARTITION_COUNT)])
    (tmp_path / "job.sql").write_text(format_job(source_options))
    assert run_lockstep(tmp_path, "explain", "job.sql").stdout.count("Resolve the late rows") == 4
    run_lockstep(tmp_path, "run", "job.sql", "--batch-size=40", "--checkpoint-interval=20ms", *options)
    run_lockstep(tmp_path, "reference", "job.sql", "--output-directory", "expected")
    assert read_committed_rows(tmp_path / "output") == read_committed_rows(tmp_path / "expected")


def test_padded_rows_keep_their_order_beside_those_of_the_resolver(tmp_path):
    """The resolver decides each pair until a row can match after the start of 1970. The rows of a key often tie."""
    random = Random(1)
    events = []
    for index in range(4000):
        clock = index // 200 - 10
        event_ms = (clock + random.choice((-16, -2, -2, -2))) // 4 * 4
        fields = {"id": index, "side": random.randrange(2), "k": random.randrange(300), "clock": clock, "ms": event_ms}
        events.append(json.dumps(fields))
    write_partitions(tmp_path / "input", [events])
    (tmp_path / "job.sql").write_text(f"""
        CREATE TABLE events (id BIGINT, side INT, k INT, clock BIGINT, ms BIGINT, t AS TO_TIMESTAMP_LTZ(ms, 3),
          WATERMARK FOR t AS TO_TIMESTAMP_LTZ(clock, 3)) WITH ({format_options(FILE_SOURCE)});
        CREATE TABLE results (k INT, ids STRING) WITH ({format_options(FILE_SINK)});
        CREATE VIEW padded AS SELECT a.k, a.id, a.t FROM {format_join("LEFT")};
        INSERT INTO results SELECT k, LISTAGG(CAST(id AS STRING))
        FROM TUMBLE(TABLE padded, DESCRIPTOR(t), INTERVAL '1' MINUTE) GROUP BY k, window_start, window_end;""")
    assert "Resolve the late rows" in run_lockstep(tmp_path, "explain", "job.sql").stdout
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism=3", "--batch-size=40")
    run_lockstep(tmp_path, "reference", "job.sql", "--output-directory", "expected")
    assert read_committed_rows(tmp_path / "output") == read_committed_rows(tmp_path / "expected")


@pytest.mark.xdist_group("sharded_interval_join")
def test_restored_expiration_keeps_a_late_row_from_matching(kafka, driver, tmp_path):
    """Row 1 delays the timer of key 0, so row 2 stays cached. The timer of row 3 raises `expiration` beyond it."""
    topic = create_topic(driver)
    (tmp_path / "job.sql").write_text(f"""
        CREATE TABLE events (id BIGINT, side INT, k INT, clock BIGINT, ms BIGINT, t AS TO_TIMESTAMP_LTZ(ms, 3),
          WATERMARK FOR t AS TO_TIMESTAMP_LTZ(clock, 3))
          WITH ({format_options(get_table_options(kafka, topic) | {"format": "csv"})});
        CREATE TABLE results (x BIGINT, y BIGINT) WITH ({format_options(FILE_SINK)});
        INSERT INTO results SELECT a.id, b.id FROM {format_join("FULL")};""")
    assert "Resolve the late rows" in run_lockstep(tmp_path, "explain", "job.sql").stdout

    def read_id_pairs():
        rows = map(json.loads, read_committed_rows(tmp_path / "output").get("results", []))
        return {(row["x"], row["y"]) for row in rows}

    def run_until_row_count(lines, row_count):
        driver.produce(topic, [Message(line) for line in lines])
        with ObservedJob(tmp_path) as job:
            job.wait_until(lambda: len(read_id_pairs()) >= row_count, f"{row_count} rows")
            job.stop()

    run_until_row_count(["1,1,0,0,100000", "2,1,0,0,10", "3,1,1,0,500", "4,2,0,1000,0"], 1)
    run_until_row_count(["5,0,0,1000,10", "6,2,0,2000,0"], 2)
    assert read_id_pairs() == {(None, 3), (5, None)}
