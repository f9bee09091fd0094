"""The JSON lines that each machine of a cluster benchmark writes, and the samples in them."""

import json
import os
import threading
import time
from pathlib import Path
from typing import Any

Record = dict[str, Any]
SAMPLE_PERIOD_SECONDS = 5
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


class RecordWriter:
    """Appends, so that a command that is restarted after a fault keeps its records. Thread-safe."""

    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = path.open("a", buffering=1)
        self._lock = threading.Lock()

    def write(self, kind: str, **fields: object) -> None:
        line = json.dumps({"time": round(time.time(), 3), "kind": kind, **fields}, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")


def read_records(path: Path) -> list[Record]:
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def is_tcp_socket(path: Path) -> bool:
    try:
        return os.getxattr(path, "system.sockprotoname").startswith(b"TCP")
    except OSError:
        return False


def sample_process(pid: int) -> Record:
    """Returns the process's CPU-seconds, resident bytes and TCP sockets, and the whole machine's busy CPU-seconds."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    user, nice, system, _, _, interrupt, soft_interrupt = map(int, Path("/proc/stat").read_text().split()[1:8])
    return {
        "cpu": (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND,
        "rss": int(fields[21]) * os.sysconf("SC_PAGE_SIZE"),
        "sockets": sum(map(is_tcp_socket, Path(f"/proc/{pid}/fd").iterdir())),
        "machine_cpu": (user + nice + system + interrupt + soft_interrupt) / TICKS_PER_SECOND,
    }
