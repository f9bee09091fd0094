"""`lockstep diff JOB.sql FLINK` against output that unmodified Flink 2.2.0 wrote for shadow_run/job.sql.

Both recordings are from `FLINK_VARIANT=stock tools/flink-oracle/run`. shadow_run/flink is from `--mode round-robin
--set pipeline.auto-watermark-interval=1ms` with `-Doracle.batchSize=20`, and depends on that run's timing.
shadow_run/flink_canonical is from `--mode canonical`, where a watermark after every row makes Flink lose rows.
"""

import json
import re
import shutil
from pathlib import Path

import pytest
from kafka_driver import Message
from kafka_jobs import create_topic, format_options, get_table_options
from lockstep_command import REFUSED_STATUS, prepare_job, run_lockstep

RECORDING = Path(__file__).with_name("shadow_run")
COLUMNS = ("lockstep", "flink", "skipped", "late", "sum_order", "tie", "defect", "unexplained")
DIFFERENT_STATUS = 1


@pytest.fixture
def directory(tmp_path):
    prepare_job(RECORDING, tmp_path)
    shutil.copytree(RECORDING / "flink", tmp_path / "flink")
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 1)
    return tmp_path


def run_diff(directory, *options, flink="flink", expected_status=0):
    """Returns the standard output, and the columns of its summary by sink."""
    output = run_lockstep(directory, "diff", "job.sql", flink, *options, expected_status=expected_status).stdout
    rows = re.findall(r"^  (\w+) +(\d+) +(\d+) +(\d+/\d+) +(\d+) +(\d+) +(\d+) +(\d+) +(\d+) ", output, re.MULTILINE)
    summary = {row[0]: [int(value) if value.isdigit() else value for value in row[1:]] for row in rows}
    return output, {sink: dict(zip(COLUMNS, values, strict=True)) for sink, values in summary.items()}


def read_rows(sink_directory):
    rows = [json.loads(line) for path in sink_directory.glob("part-*") for line in path.read_text().splitlines()]
    return sorted(rows, key=lambda row: (row["window_end"], row.get("row_num", row.get("account"))))


def write_rows(sink_directory, rows):
    for path in sink_directory.glob("part-*"):
        path.unlink()
    (sink_directory / "part-0").write_text("".join(json.dumps(row, separators=(",", ":")) + "\n" for row in rows))


def test_every_difference_from_stock_flink_is_explained(directory):
    output, summary = run_diff(directory, "--all-windows", "--max-rows", 100)
    causes = {sink: [counts[name] for name in COLUMNS[3:]] for sink, counts in summary.items()}
    assert causes == {
        "totals": [9, 9, 0, 0, 0],
        "sliding": [11, 0, 0, 0, 0],
        "sessions": [6, 0, 0, 0, 0],
        "largest": [0, 0, 6, 0, 0],
        "shifted": [7, 0, 0, 0, 0],
        "peaks": [4, 0, 0, 0, 0],
    }
    assert output.splitlines()[-1].startswith("explained: 144 rows")


@pytest.mark.parametrize("tick_interval", ["5 ms", "1 d"])
def test_differences_in_append_order_are_explained(tick_interval, tmp_path):
    """The ids serve as timestamps. With one long tick, Lockstep keeps every record that Flink dropped."""
    prepare_job(RECORDING, tmp_path)
    options = "'input/event', 'scan.order' = 'append', 'scan.order.timestamp-column' = 'id'"
    sql = (tmp_path / "job.sql").read_text().replace("'input/event'", options)
    (tmp_path / "job.sql").unlink()
    (tmp_path / "job.sql").write_text(f"SET 'pipeline.auto-watermark-interval' = '{tick_interval}';\n{sql}")
    run_lockstep(tmp_path, "run", "job.sql")
    _, summary = run_diff(tmp_path, "--all-windows", "--sink=totals", "--sink=sliding", flink=RECORDING / "flink")
    assert summary["totals"]["late"] > 0


def test_cited_records_are_late_records_of_the_window_and_key(directory):
    output, _ = run_diff(directory, "--all-windows", "--sink", "totals", "--max-rows", 100)
    pattern = (
        r"totals \[(.*), (.*)\) account=(\w)\n  late record.*\n  record +table event, partition (\d), offset (\d+)"
    )
    citations = re.findall(pattern, output)
    assert len(citations) == 9
    for start, end, account, partition, offset in citations:
        lines = (RECORDING / f"input/event/part-{partition}.csv").read_text().splitlines()
        *earlier_records, record = [line.split(",") for line in lines[: int(offset) + 1]]
        assert record[1] == account
        assert start <= record[4] < end < max(earlier[4] for earlier in earlier_records)


def test_rows_that_flink_loses_are_attributed_to_its_defect(directory):
    _, summary = run_diff(directory, "--all-windows", "--sink", "shifted", flink=RECORDING / "flink_canonical")
    assert summary["shifted"]["defect"] == 27


@pytest.mark.parametrize("side", ["flink", "output"])
@pytest.mark.parametrize(
    ("sink", "column", "change"),
    [
        ("totals", "amount", 1),
        ("totals", "event_count", -1),
        ("totals", "score", 1e-11),
        ("sliding", "amount", 1000),
        ("sessions", "event_count", 100),
        ("largest", "id", 5000),
        ("largest", "amount", -1),
        ("shifted", "event_count", 100),
        ("peaks", "peak_count", 100),
    ],
)
def test_every_wrong_value_is_unexplained(directory, side, sink, column, change):
    rows = read_rows(directory / side / sink)
    write_rows(directory / side / sink, [row | {column: row[column] + change} for row in rows])
    output, summary = run_diff(directory, "--all-windows", "--sink", sink, expected_status=DIFFERENT_STATUS)
    explained_count = sum(summary[sink][name] for name in ("late", "sum_order", "tie", "defect"))
    # Lockstep has no row to change in a window whose records are all late.
    assert explained_count <= (side == "output" and sink == "sessions")
    assert summary[sink]["unexplained"] > 0
    assert output.splitlines()[-1].startswith("different:")


@pytest.mark.parametrize("side", ["flink", "output"])
@pytest.mark.parametrize("sink", ["totals", "sessions", "largest"])
@pytest.mark.parametrize("copy_count", [0, 2], ids=["missing", "duplicate"])
def test_missing_or_duplicate_row_is_unexplained(directory, side, sink, copy_count):
    rows = read_rows(directory / side / sink)
    write_rows(directory / side / sink, rows[:-1] + rows[-1:] * copy_count)
    _, summary = run_diff(directory, "--all-windows", expected_status=DIFFERENT_STATUS)
    assert {name: counts["unexplained"] for name, counts in summary.items() if counts["unexplained"]} == {sink: 1}


def test_one_tied_row_cannot_have_two_ranks(directory):
    rows = read_rows(directory / "flink/largest")
    assert rows[0]["amount"] == rows[1]["amount"]
    write_rows(directory / "flink/largest", [rows[0], rows[0] | {"row_num": 2}, *rows[2:]])
    _, summary = run_diff(directory, "--all-windows", expected_status=DIFFERENT_STATUS)
    assert summary["largest"]["unexplained"] == 1


def test_malformed_row_is_unexplained(directory):
    (directory / "flink/totals/part-1").write_text('{"window_start":\n')
    output, _ = run_diff(directory, expected_status=DIFFERENT_STATUS)
    assert "UNEXPLAINED: the row is malformed or has no window" in output


def test_only_windows_that_both_sides_have_completed_are_compared(directory):
    write_rows(directory / "output/totals", read_rows(directory / "output/totals")[4:])
    write_rows(directory / "flink/totals", read_rows(directory / "flink/totals")[:-4])
    output, summary = run_diff(directory, "--sink", "totals")
    assert "[2024-01-01 10:00:40, 2024-01-01 10:01:30)\nexplained" in output
    assert summary["totals"]["skipped"] == "8/8"
    for option, time in (("--from", "2024-01-01 10:00:30"), ("--until", "2024-01-01 10:01:40.5")):
        _, summary = run_diff(directory, "--sink", "totals", option, time, expected_status=DIFFERENT_STATUS)
        assert summary["totals"]["unexplained"] == 1


def test_completeness_marker_exposes_missing_last_windows(directory):
    write_rows(directory / "output/totals", read_rows(directory / "output/totals")[:-6])
    _, summary = run_diff(directory, "--sink", "totals", "--store", ".lockstep", expected_status=DIFFERENT_STATUS)
    assert summary["totals"]["unexplained"] == 3


def test_sink_without_a_common_window_is_no_success(directory):
    shutil.rmtree(directory / "flink/peaks")
    output, _ = run_diff(directory, expected_status=DIFFERENT_STATUS)
    assert "on both sides in peaks;" in output
    assert output.splitlines()[-1].startswith("incomplete:")


def test_directory_without_sink_subdirectories_is_refused(directory):
    result = run_lockstep(directory, "diff", "job.sql", "flink/totals", expected_status=REFUSED_STATUS)
    assert "such as 'flink/totals/totals'" in result.stderr


def test_differences_are_unexplained_without_the_input(directory):
    (directory / "input").unlink()
    _, summary = run_diff(directory, "--all-windows", "--no-input", expected_status=DIFFERENT_STATUS)
    assert summary["totals"]["unexplained"] == 18


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["job.sql", "job.sql"], "compared with itself"),
        (["job.sql", "flink", "--from", "noon"], "is not a time"),
        (["output", "flink", "--all-windows"], "takes Lockstep's SQL file first"),
    ],
)
def test_invalid_arguments_are_refused(directory, arguments, expected_message):
    assert expected_message in run_lockstep(directory, "diff", *arguments, expected_status=REFUSED_STATUS).stderr


@pytest.mark.xdist_group("shadow_diff")
def test_flink_sink_is_read_from_its_topic(kafka, driver, directory):
    topic = create_topic(driver, 2)
    driver.produce(topic, map(Message, (directory / "flink/totals/part-0.jsonl").read_text().splitlines()))
    file_options = "'connector' = 'filesystem', 'path' = 'output/totals', 'format' = 'json'"
    topic_options = format_options(get_table_options(kafka, topic))
    (directory / "flink.sql").write_text((directory / "job.sql").read_text().replace(file_options, topic_options))
    options = ("--all-windows", "--sink", "totals")
    assert run_diff(directory, *options, flink="flink.sql") == run_diff(directory, *options)


def test_late_record_between_a_fired_and_an_open_session_is_explained(tmp_path):
    """Flink's sessions are those that it emitted for these times in a live run."""
    shutil.copy(RECORDING / "job.sql", tmp_path)
    (tmp_path / "input/event").mkdir(parents=True)
    minute = "2024-01-01 10:00:"
    records = [("a", second) for second in (40.406, 41.927, 43.458, 45.379, 48.331)] + [("b", 55), ("a", 47.111)]
    lines = [f"0,{account},1,1,{minute}{second}\n" for account, second in records]
    (tmp_path / "input/event/part-0.csv").write_text("".join(lines))
    run_lockstep(tmp_path, "run", "job.sql")
    shutil.copytree(tmp_path / "output", tmp_path / "flink")
    rows = read_rows(tmp_path / "flink/sessions")
    rows[1] |= {"window_start": f"{minute}47.111", "event_count": 2}
    write_rows(tmp_path / "flink/sessions", rows)
    _, summary = run_diff(tmp_path, "--all-windows", "--sink", "sessions")
    assert (summary["sessions"]["late"], summary["sessions"]["unexplained"]) == (1, 0)
