"""The oracle runs a case as Flink's documentation defines it."""

import shutil
import subprocess
from collections import Counter
from types import SimpleNamespace

import pytest
from lockstep_command import PROJECT_ROOT

from tools.fuzz.links import FlinkLink
from tools.fuzz.outcome import FINISHED, Outcome


@pytest.mark.usefixtures("require_micromamba")
def test_a_ttl_hint_in_lower_case_expires_the_same_rows(tmp_path):
    source_directory = PROJECT_ROOT / "tests/cases/ttl_hint_right_nested_join_control"
    case = shutil.copytree(source_directory, tmp_path / "case")
    (case / "job.sql").write_text((case / "job.sql").read_text().replace("STATE_TTL", "state_ttl"))
    command = [PROJECT_ROOT / "tools/flink-oracle/run", "--check", "--repeat", "1", case]
    result = subprocess.run(command, capture_output=True, text=True, timeout=600)
    assert result.returncode == 0, result.stdout


@pytest.mark.usefixtures("require_micromamba")
def test_plain_files_have_no_clock_with_a_long_tick(tmp_path):
    """Rows take effect by partition. With the watermark as a clock, row 2 would follow row 3."""
    (tmp_path / "job.sql").write_text("""-- The archive gives the job append order.
        SET 'pipeline.auto-watermark-interval' = '1 min';
        CREATE TABLE plain (id INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
        WITH ('connector' = 'filesystem', 'path' = 'input/plain', 'format' = 'json');
        CREATE TABLE archive (id INT, clock BIGINT) WITH ('connector' = 'filesystem', 'path' = 'input/archive',
          'format' = 'json', 'scan.order' = 'append', 'scan.order.timestamp-column' = 'clock');
        CREATE TABLE results (value_id INT) WITH ('connector' = 'print', 'print-identifier' = 'results');
        INSERT INTO results SELECT LAST_VALUE(id) FROM (SELECT id FROM plain UNION ALL SELECT id FROM archive);""")
    for path, row_ids in {
        "plain/part-000.jsonl": [1, 2],
        "plain/part-001.jsonl": [3],
        "archive/part-000.jsonl": [],
    }.items():
        (tmp_path / "input" / path).parent.mkdir(parents=True, exist_ok=True)
        lines = (f'{{"id": {row_id}, "ts": "2025-01-01 00:00:00"}}\n' for row_id in row_ids)
        (tmp_path / "input" / path).write_text("".join(lines))
    subprocess.run([PROJECT_ROOT / "tools/flink-oracle/run", "--repeat", "1", tmp_path], check=True, timeout=600)
    assert (tmp_path / "expected/results.jsonl").read_text() == '{"value_id":3}\n'


def test_only_rows_that_flink_repeats_are_compared():
    """Both sinks differ from the reference. Only one of them varies, and only in the third repetition."""

    def create_outcome(stable_row, varying_row):
        return Outcome(FINISHED, rows={"stable": Counter([stable_row]), "varying": Counter([varying_row])})

    expected = create_outcome(b"1", b"1")
    repetitions = iter([expected, expected, create_outcome(b"1", b"3")])
    link = FlinkLink()
    link.oracle = SimpleNamespace(run_case=lambda case: next(repetitions, expected))
    assert link.find_varying_sinks(None, expected, create_outcome(b"2", b"2")) == {"varying"}
