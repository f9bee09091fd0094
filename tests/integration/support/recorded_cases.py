"""The cases under tests/cases, whose format tools/flink-oracle/README.md describes."""

from lockstep_command import FAILED_STATUS, PROJECT_ROOT, REFUSED_STATUS, read_lines

CASES_DIRECTORY = PROJECT_ROOT / "tests" / "cases"
CASES = sorted(path.parent for path in CASES_DIRECTORY.glob("*/job.sql"))


def get_expected_status(case):
    error_file = case / "expected" / "error.txt"
    if not error_file.exists():
        return 0
    return REFUSED_STATUS if error_file.read_text().startswith("plan:") else FAILED_STATUS


def read_expected_rows(case):
    """Returns Flink's output in the form of read_committed_rows."""
    rows = {path.stem: read_lines(path) for path in (case / "expected").glob("*.jsonl")}
    return {sink: lines for sink, lines in rows.items() if lines}
