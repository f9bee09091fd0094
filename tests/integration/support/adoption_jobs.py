"""Jobs and edits for tests of queries that adopt a saved state."""

import collections
import json

from lockstep_command import read_committed_rows, run_lockstep

TOTALS = {
    "combined": "COUNT(*)",
    "ordered": "CAST(SUM(CAST(price AS DOUBLE)) AS BIGINT)",
    "distinct": "COUNT(DISTINCT ms)",
}
OPERATORS = [*((total, "native") for total in TOTALS), ("combined", "reference")]
VIEWS = {
    "deduplication": """CREATE VIEW derived AS SELECT * FROM (
        SELECT *, ROW_NUMBER() OVER (PARTITION BY ms ORDER BY ts) AS row_num FROM events) WHERE row_num = 1;""",
    "join": """CREATE VIEW derived AS SELECT a.k, a.price, a.ts FROM events a JOIN events b ON a.k = b.k
        AND b.ts BETWEEN a.ts + INTERVAL '0.5' SECOND AND a.ts + INTERVAL '1.5' SECOND;""",
}


def preview_edit(directory, sql, expected_status=0):
    (directory / "job.sql").write_text(sql)
    result = run_lockstep(directory, "run", "job.sql", "--dry-run", expected_status=expected_status)
    return result.stdout + result.stderr


def set_time_zone(zone, sql):
    return f"SET 'table.local-time-zone' = '{zone}';\n{sql}"


def produce_keys(topic, seconds):
    for second in seconds:
        for key in ["a", "b", "c"]:
            topic.produce_seconds([second], k=key)


def count_rows(directory, name):
    """Returns the number of rows for each second of a window's start and each total."""
    rows = map(json.loads, read_committed_rows(directory / "output")[name])
    return collections.Counter((int(row["start_time"][17:19]), row["total"]) for row in rows)
