"""The options of `lockstep reference`."""

import json

import pytest
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, prepare_job, read_committed_rows, run_lockstep
from recorded_cases import CASES_DIRECTORY, read_expected_rows

SIX_SINK_CASE = CASES_DIRECTORY / "cascade_defect_offsets"


def test_selected_sinks_go_to_the_output_directory(tmp_path):
    prepare_job(SIX_SINK_CASE, tmp_path)
    sinks = ["hop_negative", "tumble_positive"]
    run_lockstep(tmp_path, "reference", *(f"--sink={sink}" for sink in sinks), "--output-directory=copy", "job.sql")
    assert read_committed_rows(tmp_path / "copy") == {sink: read_expected_rows(SIX_SINK_CASE)[sink] for sink in sinks}
    assert not (tmp_path / "output").exists()


@pytest.mark.parametrize("parallelism", [1, 4])
def test_input_is_counted_once_on_any_number_of_threads(tmp_path, parallelism):
    prepare_job(SIX_SINK_CASE, tmp_path)
    run_lockstep(tmp_path, "reference", "job.sql", "--parallelism", parallelism, "--report=report.json")
    assert read_committed_rows(tmp_path / "output") == read_expected_rows(SIX_SINK_CASE)
    assert json.loads((tmp_path / "report.json").read_text())["input_events"] == 200


def test_second_run_does_not_repeat_rows(tmp_path):
    prepare_job(SIX_SINK_CASE, tmp_path)
    run_lockstep(tmp_path, "reference", "job.sql")
    run_lockstep(tmp_path, "reference", "job.sql", expected_status=FAILED_STATUS)
    assert read_committed_rows(tmp_path / "output") == read_expected_rows(SIX_SINK_CASE)


def test_unknown_sink_is_refused(tmp_path):
    prepare_job(SIX_SINK_CASE, tmp_path)
    result = run_lockstep(tmp_path, "reference", "job.sql", "--sink=missing", expected_status=REFUSED_STATUS)
    assert "`missing`" in result.stderr


@pytest.mark.parametrize(
    ("line", "expected_text"),
    [
        ('{"table": "missing", "partition": 0, "offset": 0, "watermark": 0}', "`missing`"),
        ('{"table": "events", "partition": 0, "offset": -1, "watermark": 0}', "'offset' is -1"),
        ('{"table": "events", "partition": 0, "offset": 0}', "'watermark' is null"),
        ("{", "parse error"),
    ],
)
def test_invalid_override_is_refused_with_its_line(tmp_path, line, expected_text):
    prepare_job(SIX_SINK_CASE, tmp_path)
    (tmp_path / "overrides.jsonl").write_text(f"\r\n{line}\n")
    result = run_lockstep(
        tmp_path, "reference", "job.sql", "--overrides=overrides.jsonl", expected_status=REFUSED_STATUS
    )
    assert "overrides.jsonl:2:" in result.stderr
    assert expected_text in result.stderr


@pytest.mark.parametrize("position", [{"offset": 1}, {"offset": 0, "row": 1}])
def test_records_before_a_change_of_order_do_not_move_the_clock(position, tmp_path):
    """Both positions follow the first record. The second has no timestamp, so it precedes the other partition's."""
    (tmp_path / "input").mkdir()
    (tmp_path / "input/0").write_text("a,9000\nb,-1\n")
    (tmp_path / "input/1").write_text("c,1000\n")
    (tmp_path / "job.sql").write_text("""
        CREATE TABLE events (name STRING, append_time BIGINT) WITH ('connector' = 'filesystem', 'path' = 'input',
          'format' = 'csv', 'scan.order' = 'append', 'scan.order.timestamp-column' = 'append_time');
        CREATE TABLE results (name STRING) WITH ('connector' = 'filesystem', 'path' = 'output', 'format' = 'csv');
        INSERT INTO results SELECT name FROM events;""")
    override = {"kind": "start_append_order", "table": "events", "partition": 0, "watermark": 0}
    (tmp_path / "overrides.jsonl").write_text(json.dumps(override | position))
    run_lockstep(tmp_path, "reference", "job.sql", "--overrides=overrides.jsonl", "--output-directory=expected")
    assert [path.read_text() for path in (tmp_path / "expected/results").glob("part-*")] == ["a\nb\nc\n"]
