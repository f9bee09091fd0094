"""Loads what was received from a sink, together with its expected rows."""

import json
from datetime import datetime
from decimal import MAX_PREC, Context, Decimal
from pathlib import Path

from .edits import select_expected_rows
from .record import Row, RunRecord, SinkRecord, parse_marker, parse_row, read_lines
from .workload import WORKLOADS


def normalize_row(text: str) -> str:
    """PostgreSQL and Flink's JSON format spell timestamps and decimal numbers differently."""

    def format_number(number: str) -> str:
        return f"{Decimal(number).normalize(Context(prec=MAX_PREC)):f}"

    fields = json.loads(text, parse_float=format_number, parse_int=format_number)
    for name in fields.keys() & {"window_start", "window_end"}:
        fields[name] = str(datetime.fromisoformat(fields[name]))
    return json.dumps(fields, separators=(",", ":"))


def load_sink(directory: Path, run: RunRecord, name: str) -> SinkRecord:
    is_table = run.settings.postgres and name in WORKLOADS[run.settings.workload].postgres_sinks

    def convert_text(text: str) -> str:
        return normalize_row(text) if is_table else text

    def read_rows(path: Path) -> list[Row]:
        return [row._replace(text=convert_text(row.text)) for row in map(parse_row, read_lines(path))]

    def read_reference_rows(sink: str) -> list[str]:
        paths = (directory / "expected" / sink).glob("[!._]*")
        return [convert_text(line) for path in paths for line in read_lines(path)]

    return SinkRecord(
        name,
        rows=read_rows(directory / f"received/{name}.rows"),
        reread_rows=read_rows(directory / f"reread/{name}.rows"),
        markers=[parse_marker(line) for line in read_lines(directory / f"received/{name}.markers")],
        expected_rows=select_expected_rows(run, name, read_reference_rows),
    )
