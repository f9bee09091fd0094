"""The print and blackhole sinks."""

import pytest
from kafka_jobs import run_job, write_job


@pytest.mark.parametrize(
    ("sink", "expected_output"),
    [({"connector": "print", "print-identifier": "p"}, 'p> {"id":1}\np> {"id":2}\n'), ({"connector": "blackhole"}, "")],
)
def test_standard_output(tmp_path, sink, expected_output):
    (tmp_path / "events.csv").write_text("1\n2\n")
    write_job(tmp_path, {"connector": "filesystem", "path": "events.csv", "format": "csv"}, sink)
    assert run_job(tmp_path).stdout == expected_output
