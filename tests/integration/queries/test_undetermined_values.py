"""Where Flink's value depends on a plan that Lockstep cannot predict, only a row that shows the difference fails."""

import json

import pytest
from lockstep_command import FAILED_STATUS, read_committed_rows, run_lockstep

WINDOWED = "TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))"
FILTERED_RANK = f"""
    SELECT average FROM (
      SELECT *, ROW_NUMBER() OVER (PARTITION BY id, window_start, window_end ORDER BY average) AS row_rank
      FROM (
        SELECT id, AVG(qty) AS average, VAR_POP(qty) AS spread, window_start, window_end
        FROM {WINDOWED} GROUP BY id, window_start, window_end))
    WHERE row_rank <= 3 AND id = 1"""
ROLLUP_SUM = f"""
    SELECT SUM(COALESCE(score, 1E0)) FROM {WINDOWED} GROUP BY window_start, window_end, ROLLUP (id)"""
# NOT NULL, and overflows for a word of four letters.
NARROW_LENGTH = "CAST(CHAR_LENGTH(COALESCE(word, '')) * 30 AS DECIMAL(2, 0))"
NARROW_QUANTITY = "CAST(COALESCE(qty, 0) AS DECIMAL(2, 0))"
WINDOW_GROUPS = f"FROM {WINDOWED} GROUP BY window_start, window_end"
WIDE_KEY_GROUPS = f"""FROM (SELECT qty * 4294967296 AS wide_key, window_start, window_end FROM {WINDOWED})
    GROUP BY wide_key, window_start, window_end"""
# Queries and their results for a word of one letter.
OVERFLOW_QUERIES = {
    "beside_double": (f"SELECT {NARROW_LENGTH} * 1E0 FROM events", [30.0] * 2),
    "in_null_test": (f"SELECT id FROM events WHERE {NARROW_LENGTH} IS NOT NULL", [1] * 2),
    "in_distinctness": (f"SELECT 1 IS DISTINCT FROM {NARROW_LENGTH} FROM events", [True] * 2),
    "in_negated_test": (f"SELECT id FROM events WHERE ({NARROW_LENGTH} > 50) IS NOT TRUE", [1] * 2),
    "in_tautology": (f"SELECT id FROM events WHERE {NARROW_LENGTH} > 2 OR {NARROW_LENGTH} <= 2", [1] * 2),
    "in_compared_case": (f"SELECT id FROM events WHERE CASE WHEN {NARROW_LENGTH} > 50 THEN 1 ELSE 0 END = 0", [1] * 2),
    "in_array": (f"SELECT ARRAY[CAST({NARROW_LENGTH} AS INT)] FROM events", [[30]] * 2),
    "in_aggregate_argument": (f"SELECT SUM(COALESCE({NARROW_LENGTH}, 7)) {WINDOW_GROUPS}", [60]),
    "in_aggregate_result": (f"SELECT CAST(MAX({NARROW_LENGTH}) AS STRING) {WINDOW_GROUPS}", ["30"]),
    "below_over": (f"SELECT MAX(CAST({NARROW_LENGTH} AS INT)) OVER (ORDER BY ts) FROM events", [30]),
}
# Query, an ordinary record, its results, a record for which Flink's plans disagree, and the message.
QUERIES = {
    "unused_variance": (FILTERED_RANK, {"qty": 3}, [3], {"qty": 2**31 - 1}, "between 2147483647 and -1"),
    "grouping_sets": (ROLLUP_SUM, {"score": 1.5}, [3.0, 3.0], {"score": -0.0}, "cost estimates"),
    "filtered_key_average": (
        f"SELECT COUNT(*) {WIDE_KEY_GROUPS} HAVING AVG(wide_key) > 0",
        {"qty": 1},
        [2],
        {"qty": 2**31 - 1},
        "AVG of a grouping key",
    ),
    "key_average_below_aggregate": (
        f"""SELECT MAX(average) FROM (
              SELECT AVG(wide_key) AS average, window_start, window_end {WIDE_KEY_GROUPS} HAVING COUNT(*) > 1)
            GROUP BY window_start, window_end""",
        {"qty": 1},
        [2**32],
        {"qty": 2**31 - 1},
        "AVG of a grouping key",
    ),
    "overflow_below_shared_aggregate": (
        f"""SELECT TRY_CAST(SUM({NARROW_QUANTITY}) AS INT) {WINDOW_GROUPS};
            CREATE TABLE totals WITH ('connector' = 'blackhole')
            AS SELECT SUM(IFNULL({NARROW_QUANTITY}, CAST(7 AS DECIMAL(2, 0)))) {WINDOW_GROUPS}""",
        {"qty": 30},
        [60],
        {"qty": 100},
        "NOT NULL DECIMAL",
    ),
    "filtered_zero": (
        "SELECT score FROM events WHERE score = 0 AND score < id",
        {"score": 0.0},
        [0.0, 0.0],
        {"score": -0.0},
        "may replace this -0.0",
    ),
    "filtered_zero_in_case": (
        "SELECT score FROM events WHERE CASE WHEN id > 0 THEN score END = 0",
        {"score": 0.0},
        [0.0, 0.0],
        {"score": -0.0},
        "may replace this -0.0",
    ),
    "zero_in_outer_join_condition": (
        """SELECT r.score FROM events l LEFT JOIN events r
           ON l.id = r.id AND l.ts BETWEEN r.ts - INTERVAL '1' SECOND AND r.ts + INTERVAL '1' SECOND AND r.score = 0""",
        {"score": 0.0},
        [0.0] * 4,
        {"score": -0.0},
        "may replace this -0.0",
    ),
    "temporal_join_zero": (
        """WITH versions AS (SELECT id, score, ts FROM (
             SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY ts DESC) AS row_rank FROM events) WHERE row_rank = 1)
           SELECT r.score FROM events l JOIN versions FOR SYSTEM_TIME AS OF l.ts AS r ON l.id = r.id AND r.score < 10
           WHERE r.score = 0""",
        {"score": 0.0},
        [0.0] * 2,
        {"score": -0.0},
        "may replace this -0.0",
    ),
    "decimal_overflow": (
        "SELECT price > 0 FROM (SELECT CAST(COALESCE(qty, 0) AS DECIMAL(2, 0)) AS price FROM events)",
        {"qty": 99},
        [True, True],
        {"qty": 100},
        "NOT NULL DECIMAL",
    ),
    **{
        f"overflow_{name}": (query, {"word": "a"}, values, {"word": "anna"}, "NOT NULL DECIMAL")
        for name, (query, values) in OVERFLOW_QUERIES.items()
    },
    "lag_with_not_null_default": (
        "SELECT LAG(qty, 0, 7) OVER (ORDER BY ts) FROM events",
        {"qty": 3},
        [3],
        {"qty": None},
        "placeholder",
    ),
    "cut_pair": (
        "SELECT REPLACE(LPAD(word, 2, '*'), 'x', '') FROM events",
        {"word": "😀a"},
        ["😀"] * 2,
        {"word": "a😀"},
        "surrogate pair",
    ),
    "extracted_surrogate": (
        "SELECT RIGHT(REGEXP_EXTRACT(word, 'a(.)', 1), 1) FROM events",
        {"word": "a?"},
        ["?", "?"],
        {"word": "a\ud83d"},
        "surrogate pair",
    ),
    "surrogate_beside_its_substitute": (
        "SELECT REGEXP_REPLACE(word, 'a', '') FROM events",
        {"word": "a\ue03d"},
        ["\ue03d"] * 2,
        {"word": "a\ue03d\ud83d"},
        "private-use character",
    ),
}


def run_query(directory, command, query, record, expected_status):
    """Runs `query` on two copies of `record`."""
    (directory / "input").mkdir(parents=True)
    line = json.dumps({"ts": "2024-01-01 00:00:00", "id": 1, **record}) + "\n"
    (directory / "input" / "events.json").write_text(line * 2)
    (directory / "job.sql").write_text(f"""
        CREATE TABLE events (ts TIMESTAMP(3), id INT, qty INT, score DOUBLE, word STRING, WATERMARK FOR ts AS ts)
        WITH ('connector' = 'filesystem', 'path' = 'input', 'format' = 'json');
        CREATE TABLE results WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json')
        AS {query};""")
    return run_lockstep(directory, command, "job.sql", expected_status=expected_status)


@pytest.mark.parametrize("command", ["reference", "run"])
@pytest.mark.parametrize("name", QUERIES)
def test_fails_only_for_a_value_on_which_plans_disagree(tmp_path, name, command):
    query, ordinary_record, expected_values, ambiguous_record, message = QUERIES[name]
    run_query(tmp_path / "ordinary", command, query, ordinary_record, 0)
    rows = read_committed_rows(tmp_path / "ordinary" / "output")["results"]
    assert [value for row in rows for value in json.loads(row).values()] == expected_values
    assert message in run_query(tmp_path / "ambiguous", command, query, ambiguous_record, FAILED_STATUS).stderr
