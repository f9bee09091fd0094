"""Runs job.sql of the current directory as a batch on DuckDB, and writes the rows to duckdb-output/SINK.

With `load`, the input is decoded once into a table. With `scan`, each query reads the files directly.
Window functions are rewritten into standard SQL, without watermarks. A query is skipped if that rewrite would
copy each row more than MAX_WINDOW_OVERLAP times. Usage: run_duckdb.py THREAD_COUNT load|scan
"""

import re
import sys
from pathlib import Path

import duckdb

MAX_WINDOW_OVERLAP = 6
SECONDS_PER_UNIT = {"SECOND": 1, "MINUTE": 60, "HOUR": 3600}
INTERVAL = r"INTERVAL '(\d+)' (\w+)"
WINDOW_FUNCTION = re.compile(
    rf"TABLE\((TUMBLE|HOP|SESSION)\(TABLE (\w+)(?: PARTITION BY (\w+))?, DESCRIPTOR\((\w+)\)((?:,\s+{INTERVAL})+)\)\)"
)


def rewrite_window_function(match: re.Match[str]) -> str:
    """Returns a subquery with the rows of the matched window function, or the match if that is too expensive."""
    function, table, key, time = match.group(1, 2, 3, 4)
    lengths = [int(count) * SECONDS_PER_UNIT[unit] for count, unit in re.findall(INTERVAL, match[5])]
    slide, size = f"INTERVAL {lengths[0]} SECOND", f"INTERVAL {lengths[-1]} SECOND"
    overlap = lengths[-1] // lengths[0]
    if function == "SESSION":
        by_time, by_session = f"(PARTITION BY {key} ORDER BY {time})", f"(PARTITION BY {key}, session_index)"
        return f"""(
            SELECT *, MIN({time}) OVER {by_session} AS window_start,
              MAX({time}) OVER {by_session} + {size} AS window_end
            FROM (SELECT *, COUNT(*) FILTER (is_first) OVER {by_time} AS session_index
                  FROM (SELECT *, {time} > LAG({time}) OVER {by_time} + {size} AS is_first FROM {table})))"""
    if overlap > MAX_WINDOW_OVERLAP or (function == "TUMBLE" and len(lengths) > 1):
        return match[0]
    start = f"time_bucket({slide}, {time})"
    if overlap > 1:
        start, table = f"{start} - {slide} * hop_index", f"{table}, range({overlap}) AS hops(hop_index)"
    return f"""(SELECT *, {start} AS window_start, window_start + {size} AS window_end,
                  window_end - INTERVAL 1 MILLISECOND AS window_time FROM {table})"""


def declare_source(connection: duckdb.DuckDBPyConnection, statement: str, *, loads_input: bool) -> None:
    """Turns the CREATE TABLE statement of a JSON or CSV source into a filled table, or into a view of its files."""
    columns = statement[: statement.index("WATERMARK")].replace("TIMESTAMP(3)", "TIMESTAMP")
    columns = columns.replace("ROW<", "STRUCT(").replace("MAP<", "MAP(").replace(">", ")")
    connection.execute(re.sub(r"ARRAY<(.*)\),", r"\1[],", columns) + ")")
    options = dict(re.findall(r"'(\w+)' = '([^']*)'", statement))
    name = statement.split()[2]
    column_types = {row[0]: row[1] for row in connection.execute(f"DESCRIBE {name}").fetchall()}
    format_options = {"json": "format = 'newline_delimited'", "csv": "header = false, auto_detect = false"}
    arguments = f"'{options['path']}/*', columns = {column_types}, {format_options[options['format']]}"
    connection.execute(f"DROP TABLE {name}")
    kind = "TABLE" if loads_input else "VIEW"
    connection.execute(f"CREATE {kind} {name} AS FROM read_{options['format']}({arguments})")


def main() -> None:
    connection = duckdb.connect(config={"threads": sys.argv[1], "preserve_insertion_order": False})
    connection.execute("SET enable_progress_bar = false")
    Path("duckdb-output").mkdir(exist_ok=True)
    script = re.sub(r"(?m)^\s*--.*$|EXECUTE STATEMENT SET BEGIN", "", Path("job.sql").read_text())
    for statement in map(str.strip, WINDOW_FUNCTION.sub(rewrite_window_function, script).split(";")):
        try:
            if "WATERMARK" in statement:
                declare_source(connection, statement, loads_input=sys.argv[2] == "load")
            elif statement.startswith("CREATE VIEW"):
                connection.execute(statement)
            elif statement.startswith("INSERT"):
                _, _, sink, query = statement.split(maxsplit=3)
                connection.execute(f"COPY ({query}) TO 'duckdb-output/{sink}' (FORMAT json)")
        except (duckdb.ParserException, duckdb.CatalogException, duckdb.BinderException) as error:
            print(f"DuckDB skips {' '.join(statement.split()[:3])}: {str(error).splitlines()[0]}", file=sys.stderr)


if __name__ == "__main__":
    main()
