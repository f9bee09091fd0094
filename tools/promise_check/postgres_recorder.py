"""Records the rows and markers of PostgreSQL sinks, in the files that Recorder.java writes for a topic.

A table counts as one partition, and a row's offset is the number of rows that were visible before it.
"""

import contextlib
import json
import subprocess
import threading
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from postgres_server import execute_psql

from .store_observer import get_time_ms
from .workload import Workload

POLL_INTERVAL_SECONDS = 0.1
EMPTY_SNAPSHOT = "1:1:"  # No transaction is visible in it.


class PostgresRecorder:
    """`location` is HOST:PORT/DATABASE, and the credentials are in PGUSER and PGPASSWORD. Not thread-safe."""

    def __init__(self, location: str, workload: Workload) -> None:
        self._url = f"postgresql://{location}"
        self._sinks = workload.postgres_sinks
        self._offsets: dict[str, dict[str, int]] = {sink: {} for sink in self._sinks}  # By row id.
        self._markers: dict[str, str] = {}
        self._lines: defaultdict[str, list[str]] = defaultdict(list)  # By file name.
        self._snapshot = EMPTY_SNAPSHOT
        for sink in self._sinks:
            declaration = workload.find_statement(f"CREATE TABLE {sink}").partition(")\nWITH")[0]
            execute_psql(
                self._url,
                f"{declaration.replace('STRING', 'text')}, row_id bigserial, writer xid8 DEFAULT pg_current_xact_id());"
                f"CREATE INDEX ON {sink} (writer)",
            )

    @contextlib.contextmanager
    def record_tables(self, directory: Path) -> Iterator[None]:
        """Writes directory/received for the time of the block, and then directory/reread."""
        stop_event = threading.Event()
        with ThreadPoolExecutor() as executor:
            polling = executor.submit(self._poll_tables, stop_event)
            try:
                yield
            finally:
                stop_event.set()
        polling.result()
        self._read_changes(self._snapshot)
        self._write_files(directory / "received")
        self._read_changes(EMPTY_SNAPSHOT)
        self._write_files(directory / "reread")

    def _poll_tables(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(POLL_INTERVAL_SECONDS):
            # The server may be down, and the job creates the marker table.
            with contextlib.suppress(subprocess.CalledProcessError):
                self._read_changes(self._snapshot)

    def _read_changes(self, snapshot: str) -> None:
        """Reads the markers, and the rows that were invisible in `snapshot`, in one new snapshot."""
        condition = f"writer >= pg_snapshot_xmin('{snapshot}') AND NOT pg_visible_in_snapshot(writer, '{snapshot}')"
        sql = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_current_snapshot();"
        for sink in self._sinks:
            sql += f"SELECT '{sink}', row_id, row_to_json({sink}) FROM {sink} WHERE {condition} ORDER BY row_id;"
        sql += "SELECT sink_table::regclass, NULL, marker FROM _lockstep_markers"
        self._snapshot, *lines = execute_psql(self._url, sql, stderr=subprocess.DEVNULL)
        receive_time = get_time_ms()
        for sink, row_id, text in (line.split("|", 2) for line in lines):
            offsets = self._offsets[sink]
            if row_id:
                offset, row = offsets.setdefault(row_id, len(offsets)), text.partition(',"row_id"')[0] + "}"
                self._lines[f"{sink}.rows"].append(f"{receive_time} 0 {offset} {row}\n")
            elif text and text != self._markers.get(sink):
                self._markers[sink] = text
                marker = json.dumps(json.loads(text) | {"end_offsets": [len(offsets)]})
                self._lines[f"{sink}.markers"].append(f"{receive_time} {len(offsets)} {marker}\n")

    def _write_files(self, directory: Path) -> None:
        directory.mkdir(exist_ok=True)
        for name, lines in self._lines.items():
            (directory / name).write_text("".join(lines))
        self._lines.clear()
