"""What a user sees on the command line: help, errors, logs and progress."""

import contextlib
import json
import os
import pty
import re
import select
import subprocess
import termios
from datetime import datetime

import pytest
from help_text import find_unknown_words, read_help_texts
from live_job import write_live_job
from lockstep_command import BINARY, FAILED_STATUS, PROJECT_ROOT, REFUSED_STATUS, prepare_job, run_lockstep
from server_process import wait_until

QUICKSTART_DIRECTORY = PROJECT_ROOT / "examples/quickstart"
ERASE_LINE = "\r\x1b[K"


def prepare_quickstart(directory, old_text="", new_text=""):
    job_path = prepare_job(QUICKSTART_DIRECTORY, directory) / "job.sql"
    job_path.write_text(job_path.read_text().replace(old_text, new_text))


def run_on_terminal(directory, arguments, column_count=100, stop_pattern=None):
    """Returns what `run` writes to a terminal. It is sent SIGTERM once that matches `stop_pattern`."""
    primary, secondary = pty.openpty()
    termios.tcsetwinsize(secondary, (24, column_count))
    output = bytearray()

    def read_output():
        with contextlib.suppress(OSError):  # The terminal has no writer left.
            while select.select([primary], [], [], 0)[0]:
                output.extend(os.read(primary, 4096))
        return output.decode(errors="replace")

    command = [BINARY, "run", "job.sql", "--parallelism=1", *arguments]
    environment = os.environ | {"TERM": "xterm"}
    process = subprocess.Popen(command, cwd=directory, stdout=secondary, stderr=secondary, env=environment)
    os.close(secondary)
    try:
        if stop_pattern:
            wait_until(lambda: re.search(stop_pattern, read_output()), f"'{stop_pattern}' on the terminal")
            process.terminate()
        assert process.wait(timeout=120) == 0
        return read_output()
    finally:
        process.kill()
        os.close(primary)


def test_version_is_that_of_the_changelog_and_the_chart(tmp_path):
    version = re.fullmatch(r"lockstep (\d+\.\d+\.\d+)\n", run_lockstep(tmp_path, "--version").stdout)[1]
    assert f"\n## {version}" in (PROJECT_ROOT / "CHANGELOG.md").read_text()
    assert f'appVersion: "{version}"' in (PROJECT_ROOT / "deploy/helm/lockstep/Chart.yaml").read_text()


def test_help_of_every_command_has_valid_examples():
    assert ("cluster", "start") in read_help_texts()
    for command, text in read_help_texts().items():
        examples = re.findall(r"^  (?:\w+=\S+ )?lockstep (.+)", text.partition("Example")[2], re.MULTILINE)
        assert any(example.startswith(" ".join(command)) for example in examples), f"{command} has no example"
        assert not [word for example in examples for word in find_unknown_words(example)], command


@pytest.mark.parametrize("command", ["run", "explain", "reference"])
def test_error_points_into_the_sql_and_suggests_a_fix(command, tmp_path):
    prepare_quickstart(tmp_path, "SUM(price)", "SUM(prize)")
    result = run_lockstep(tmp_path, command, "job.sql", expected_status=REFUSED_STATUS)
    message, source_line, caret_line = result.stderr.splitlines()
    assert re.fullmatch(r"error: job.sql:13:44: .*'prize'; did you mean 'price'\?", message)
    assert caret_line.index("^") == source_line.index("prize")


def test_option_value_comes_from_the_environment(tmp_path, monkeypatch):
    prepare_quickstart(tmp_path, "'path' = 'input'", "'path' = '${env:BID_DIRECTORY}'")
    assert "BID_DIRECTORY" in run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS).stderr
    monkeypatch.setenv("BID_DIRECTORY", "input")
    assert len(run_lockstep(tmp_path, "run", "job.sql").stdout.splitlines()) == 3


def test_json_log_has_one_object_per_line(tmp_path):
    prepare_quickstart(tmp_path)
    log = run_lockstep(tmp_path, "run", "job.sql", "--nodes=2", "--log-format=json", "--log-level=debug").stderr
    records = [json.loads(line) for line in log.splitlines()]
    assert all(datetime.fromisoformat(record["time"]).tzinfo for record in records)
    assert len({record["process_id"] for record in records}) == 3
    assert "6 input events, 3 output rows, 1 late rows" in records[-1]["message"]


def test_json_log_ends_with_an_error_that_quotes_any_bytes(tmp_path):
    prepare_quickstart(tmp_path, "'path' = 'input'", "'path' = 'bad'")
    (tmp_path / "bad").write_bytes(b'{"price": "\xff\\n\\"x"}\n')
    log = run_lockstep(tmp_path, "run", "job.sql", "--log-format=json", expected_status=FAILED_STATUS).stderr
    last_record = [json.loads(line) for line in log.splitlines()][-1]
    assert last_record["level"] == "error"
    assert "malformed record" in last_record["message"]


@pytest.mark.parametrize("node_count", [1, 2])
def test_progress_line_shows_rate_and_remaining_time(node_count, tmp_path):
    write_live_job(tmp_path / "job.sql", seconds=50_000_000, is_real_time=False)
    pattern = r"[\d.]+[kM]? events \| [\d.]+[kM]?/s \| \d+%, [\dhms]+ left"
    *lines, summary = run_on_terminal(tmp_path, [f"--nodes={node_count}"], 70, pattern).split(ERASE_LINE)
    assert max(map(len, lines)) < 70
    assert summary.startswith("Stopped at checkpoint")


def test_progress_line_is_absent_beside_a_print_sink_and_in_a_pipe(tmp_path):
    prepare_quickstart(tmp_path)
    assert ERASE_LINE not in run_on_terminal(tmp_path, [])
    assert "\x1b" not in run_lockstep(tmp_path, "run", "job.sql", "--store=second").stderr
