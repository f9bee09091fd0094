"""A partial record is counted once, also if a checkpoint lies between two of its rows."""

import json

from background_process import RunningJob
from event_jobs import format_event, read_audit, write_event_job, write_partitions
from kafka_jobs import read_file_rows
from lockstep_command import run_lockstep

ROW_COUNT = 500_000


def test_partial_record_is_counted_once_after_a_stop_between_its_rows(tmp_path):
    rows = ",".join(format_event(index / 10) for index in range(ROW_COUNT))
    write_partitions(tmp_path / "input", [[f"[{rows}] {json.dumps({'ignored': True})}"]])
    write_event_job(tmp_path)
    with RunningJob(tmp_path, "--batch-size", 1, "--checkpoint-interval", "10ms") as job:
        job.wait_until(lambda: read_file_rows(tmp_path), "output")
        job.stop()
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2)
    assert [totals["partial"] for totals in read_audit(tmp_path, "--json")] == [1]
