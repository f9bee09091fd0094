"""Regular joins and ROW_NUMBERs whose rows Flink's optimizer changes are refused, and their rewrites are accepted."""

import pytest
from lockstep_command import REFUSED_STATUS, run_lockstep

TABLE = """
CREATE TABLE {0} (id BIGINT, k INT, m DECIMAL(6, 2), ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = '{0}', 'format' = 'json');
"""
VIEWS = """
CREATE VIEW ranked AS SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, k ORDER BY id) AS r
FROM TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '5' SECOND);
CREATE VIEW counted AS SELECT k, TUMBLE_START(ts, INTERVAL '5' SECOND) AS t, COUNT(*) AS n
FROM a GROUP BY k, TUMBLE(ts, INTERVAL '5' SECOND);
CREATE VIEW numbered AS SELECT *, ROW_NUMBER() OVER (PARTITION BY m ORDER BY ts) AS r FROM a;
CREATE VIEW labelled AS SELECT *, 'x' AS label, 5 AS bound FROM a;
"""
JOIN = "SELECT x.*, b.id AS other_id FROM ({}) x JOIN b ON x.k = b.k"
TTL_JOIN = "SELECT /*+ STATE_TTL('a' = '5 s', 'b' = '5 s') */ {} FROM labelled a JOIN b ON {}"
PAIRS = TTL_JOIN.format("a.k, a.id, label", "a.k = b.k")
LAST_ROWS = (
    "SELECT k, id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY {}) AS r FROM labelled) WHERE r = 1"
)


@pytest.mark.parametrize(
    ("template", "refused_text", "accepted_text", "reason"),
    [
        (JOIN.format("SELECT k, {} AS r FROM ranked WHERE r <= 2"), "r", "ABS(r)", "last window's row"),
        (JOIN.format("SELECT {} AS k, id FROM ranked WHERE r = 1"), "k", "ABS(k)", "last window's row"),
        (JOIN.format("SELECT k, n, CAST(t AS {}) AS t FROM counted"), "DATE", "STRING", "cast after the join"),
        (
            JOIN.format("SELECT k, CAST(m AS DECIMAL(10, {})) AS m FROM numbered WHERE r = 1"),
            "0",
            "3",
            "cast after the join",
        ),
        (TTL_JOIN.format("{}", "TRUE"), "b.id", "b.id, a.k", "no column of an input"),
        (TTL_JOIN.format("a.id", "a.k = b.k AND b.id < {}"), "bound", "5", "may simplify"),
        (f"SELECT {{}} FROM ({PAIRS})", "COUNT(*) AS n", "COUNT(*) AS n, MAX(k) AS k", "reads no column"),
        (
            f"SELECT {{}} FROM (SELECT k, COUNT(*) AS n, SUM(id) AS s FROM ({PAIRS}) GROUP BY k)",
            "k, n",
            "k, n, s",
            "an unused aggregate",
        ),
        (f"SELECT CASE WHEN {{}} THEN k ELSE id END AS v FROM ({PAIRS})", "label = 'x'", "k = 1", "may simplify"),
        (f"SELECT CASE WHEN k = 1 THEN 0 ELSE id END AS v FROM ({PAIRS}) WHERE {{}}", "k = 1", "k < 9", "may simplify"),
        (LAST_ROWS, "bound, ts DESC", "id, ts DESC", "the event time alone"),
        (LAST_ROWS, "ts DESC, ts DESC", "ts DESC", "the event time alone"),
        ("SELECT id, r FROM numbered WHERE {}", "r <= k", "MOD(r, 2) = 0", "constant upper bound"),
        ("SELECT id, r FROM numbered WHERE {}", "r < 2 OR r = 2", "r <= 2", "constant upper bound"),
    ],
)
def test_only_the_rewrite_is_accepted(tmp_path, template, refused_text, accepted_text, reason):
    def explain_query(text, expected_status):
        statement = f"CREATE TABLE results WITH ('connector' = 'blackhole') AS {template.format(text)};"
        (tmp_path / "job.sql").write_text(TABLE.format("a") + TABLE.format("b") + VIEWS + statement)
        return run_lockstep(tmp_path, "explain", "job.sql", expected_status=expected_status)

    assert reason in explain_query(refused_text, REFUSED_STATUS).stderr
    explain_query(accepted_text, 0)
