"""Operators over derived rows equal the reference, in each situation that the planner treats differently."""

import json
import random
from datetime import UTC, datetime, timedelta

import pytest
from lockstep_command import read_committed_rows, run_lockstep

WINDOW = "window_start, window_end"
SAME_WINDOW = "l.window_start = r.window_start AND l.window_end = r.window_end"


def format_window(table, function="TUMBLE", seconds=(4,), partition=""):
    intervals = ", ".join(f"INTERVAL '{count}' SECOND" for count in seconds)
    return f"TABLE({function}(TABLE {table}{partition}, DESCRIPTOR(ts), {intervals}))"


def format_sum(rows):
    """A DOUBLE sum across keys, whose bits depend on the order of the rows."""
    return f"SELECT window_end, COUNT(*), SUM(x) FROM {rows} GROUP BY {WINDOW}"


def format_count(rows):
    return f"SELECT window_end, COUNT(*), 0E0 FROM {rows} GROUP BY {WINDOW}"


def format_join(left, right, join_type="INNER"):
    return (
        "(SELECT l.window_start, l.window_end, l.k, l.x * r.x AS x "
        f"FROM (SELECT * FROM {left}) l {join_type} JOIN (SELECT * FROM {right}) r ON {SAME_WINDOW} AND l.k = r.k)"
    )


def format_top_n(rows, order):
    return (
        f"SELECT window_end, k, x FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY {WINDOW} ORDER BY {order}) AS n "
        f"FROM {rows}) WHERE n <= 2"
    )


def format_first_rows(table, key):
    numbered_rows = f"SELECT *, ROW_NUMBER() OVER (PARTITION BY {key} ORDER BY ts) AS n FROM {table}"
    return f"SELECT k, x, ts FROM ({numbered_rows}) WHERE n = 1"


def format_outer_interval_join(left, right):
    return (
        f"SELECT CAST(l.ts AS TIMESTAMP(3)), r.k, l.x FROM {left} l FULL JOIN {right} r "
        "ON l.k = r.k AND l.ts BETWEEN r.ts - INTERVAL '1' SECOND AND r.ts"
    )


def format_interval_join(left, right="b"):
    return (
        f"SELECT l.k, l.x * r.x AS x, l.ts FROM {left} l JOIN {right} r "
        "ON l.k = r.k AND l.ts BETWEEN r.ts - INTERVAL '2' SECOND AND r.ts + INTERVAL '1' SECOND"
    )


def format_over(table, call):
    window = "PARTITION BY k ORDER BY ts RANGE INTERVAL '2' SECOND PRECEDING"
    return f"SELECT k, {call} OVER ({window}) AS x, ts FROM {table}"


VIEWS = {
    "sums": f"SELECT {WINDOW}, window_time, k, SUM(x) AS x, COUNT(*) AS c FROM {format_window('a', seconds=(2,))} "
    f"GROUP BY {WINDOW}, window_time, k",
    "derived": "SELECT k, x, c, window_time AS ts FROM sums",
    "rekeyed": "SELECT c AS k, x, ts FROM derived",
    "first_rows": format_first_rows("a", "id"),
    "first_derived": format_first_rows("derived", "k, c"),
    "paired": format_interval_join("a"),
    "paired_derived": format_interval_join("derived"),
    "paired_timers": format_interval_join("rekeyed", "first_rows"),
    "paired_twice": format_interval_join(
        "paired", "(SELECT * FROM a WHERE id < 500 UNION ALL SELECT * FROM b WHERE id < 99)"
    ),
    "moving_max": format_over("first_rows", "MAX(x)"),
    "moving_sum": format_over("first_rows", "SUM(x)"),
    "moving_window_sum": format_over("derived", "SUM(x)"),
    "mixed": "SELECT k, x, ts FROM derived UNION ALL SELECT k, x, ts FROM b",
    "timers": "SELECT k, x, ts FROM derived UNION ALL SELECT k, x, ts FROM derived WHERE k < 5",
}

QUERIES = {
    "cascade": format_sum(format_window("derived")),
    "top_n_ties": format_top_n("sums", "c DESC"),
    "first_then_tumble": format_count(format_window("first_rows")),
    "first_then_hop": format_count(format_window("first_rows", "HOP", (1, 4))),
    "first_then_cumulate": format_sum(format_window("first_rows", "CUMULATE", (1, 4))),
    "first_then_top_n": format_top_n(format_window("first_rows"), "k"),
    "first_of_derived": format_sum(format_window("first_derived")),
    "join_then_sum": format_sum(format_join(format_window("a"), format_window("b"))),
    "join_with_derived": format_sum(format_join(format_window("b"), format_window("rekeyed"), "LEFT")),
    "join_with_first": format_count(format_join(format_window("b"), format_window("first_rows"))),
    "interval_then_hop": format_sum(format_window("paired", "HOP", (1, 4))),
    "interval_then_session": format_sum(format_window("paired", "SESSION", (1,), " PARTITION BY k")) + ", k",
    "outer_interval_with_own_aggregate": format_outer_interval_join("a", "derived"),
    "interval_of_own_first_rows": format_outer_interval_join("first_rows", "a"),
    "interval_of_two_timers": format_sum(format_window("paired_timers")),
    "over_first_rows": format_sum(format_window("moving_max")),
    "inexact_over_first_rows": format_sum(format_window("moving_sum")),
    "inexact_over_windows": format_sum(format_window("moving_window_sum")),
    "union_of_timers": format_count(format_window("timers")),
    "mixed_union_tumble": format_count(format_window("mixed")),
    "mixed_union_join": format_count(format_join(format_window("mixed"), format_window("a"))),
    "session_of_derived": format_count(format_window("derived", "SESSION", (2,), " PARTITION BY k")) + ", k",
    "mixed_union_hop": format_count(format_window("mixed", "HOP", (1, 4))),
    "ordered_union_of_timers": format_sum(format_window("timers")),
    "interval_of_derived": format_sum(format_window("paired_derived")),
    "interval_chain": format_sum(format_window("paired_twice")),
    "outer_interval_of_chain": format_outer_interval_join("b", "paired_twice"),
    "join_with_lagging_input": format_count(format_join(format_window("b"), format_window("paired"))),
}


def write_job(directory):
    statements = [
        f"CREATE TABLE {name} (id BIGINT, k BIGINT, x DOUBLE, ts TIMESTAMP(3) NOT NULL, WATERMARK FOR ts AS ts) "
        f"WITH ('connector' = 'filesystem', 'path' = '../input/{name}', 'format' = 'json')"
        for name in "ab"
    ]
    statements += [f"CREATE VIEW {name} AS {query}" for name, query in VIEWS.items()]
    statements += [
        f"CREATE TABLE {name} (window_end TIMESTAMP(3), n BIGINT, x DOUBLE) "
        f"WITH ('connector' = 'filesystem', 'path' = 'output/{name}', 'format' = 'json')"
        for name in QUERIES
    ]
    inserts = "".join(f"INSERT INTO {name} {query};\n" for name, query in QUERIES.items())
    directory.mkdir()
    (directory / "job.sql").write_text(";\n".join([*statements, f"EXECUTE STATEMENT SET BEGIN\n{inserts}END;\n"]))


def write_partition(path, generator):
    """Times are the last millisecond of a quarter second, so that many equal both the watermark and a window's end."""
    path.parent.mkdir(parents=True, exist_ok=True)
    lines = []
    for index in range(generator.randint(300, 600)):
        quarter_count = index // 3 - generator.choice([0, 0, 0, 0, 1, 3, 12])
        time = datetime(2026, 1, 1, tzinfo=UTC) + timedelta(milliseconds=250 * quarter_count - 1)
        row = {"id": generator.randrange(3000), "k": generator.randrange(25), "x": generator.lognormvariate(0, 6)}
        lines.append(json.dumps(row | {"ts": time.strftime("%Y-%m-%d %H:%M:%S.%f")[:-3]}) + "\n")
    path.write_text("".join(lines))


def run_job(directory, *arguments):
    write_job(directory)
    run_lockstep(directory, *arguments, "job.sql", "--report", "report.json")
    return read_committed_rows(directory / "output"), json.loads((directory / "report.json").read_text())


@pytest.mark.parametrize("reference_fraction", [0, 0.3, 1])
@pytest.mark.parametrize(("seed", "parallelism", "batch_size"), [(1, 1, 5000), (2, 3, 1), (3, 8, 7), (4, 4, 200)])
def test_run_matches_reference(tmp_path, seed, parallelism, batch_size, reference_fraction):
    generator = random.Random(seed)
    for name in ["a/0", "a/1", "b/0", "b/1", "b/2"]:
        write_partition(tmp_path / "input" / name, generator)
    expected_rows, expected_report = run_job(tmp_path / "reference", "reference")
    assert expected_rows.keys() == QUERIES.keys()

    options = ["--parallelism", parallelism, "--batch-size", batch_size, "--reference-fraction", reference_fraction]
    rows, report = run_job(tmp_path / "run", "run", *options, "--planner-seed", seed)
    assert rows == expected_rows
    assert report["late_rows"] == expected_report["late_rows"]
    if reference_fraction == 0:
        assert {query["sink"] for query in report["queries"] if query["mode"] == "native"} == QUERIES.keys()
