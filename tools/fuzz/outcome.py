"""What an engine did with a case, and how two such outcomes differ."""

import itertools
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

FINISHED = "finished"
REFUSED = "refused"
FAILED = "failed"
CRASHED = "crashed"
# The timeout, the file size limit or the heap limit of the fuzzer ended the engine.
OVER_LIMIT = "over a limit"


@dataclass(frozen=True)
class Outcome:
    status: str
    message: str = ""
    rows: dict[str, Counter[bytes]] = field(default_factory=dict)  # By sink.


@dataclass(frozen=True)
class Difference:
    kind: str  # Shrinking preserves it.
    description: str


def count_lines(paths: list[Path]) -> Counter[bytes]:
    return Counter(line for path in paths for line in path.read_bytes().split(b"\n")[:-1])


def read_sink_directories(directory: Path) -> dict[str, Counter[bytes]]:
    sinks = directory.iterdir() if directory.exists() else ()
    return {sink.name: count_lines(list(sink.glob("[!._]*"))) for sink in sinks}


def compare_outcomes(expected: Outcome, actual: Outcome) -> Difference | None:
    if expected.status != actual.status or actual.status == CRASHED:
        kind = f"expected {expected.status}, but {actual.status}"
        return Difference(kind, f"{kind}: {actual.message or expected.message}")
    for sink in sorted(expected.rows.keys() | actual.rows.keys()):
        expected_rows, actual_rows = (outcome.rows.get(sink, Counter()) for outcome in (expected, actual))
        if expected_rows != actual_rows:
            lines = [f"rows differ in {sink}"]
            for label, rows in (("missing", expected_rows - actual_rows), ("extra  ", actual_rows - expected_rows)):
                lines += [f"  {label} {row.decode(errors='replace')}" for row in itertools.islice(sorted(rows), 3)]
            return Difference("rows differ", "\n".join(lines))
    return None
