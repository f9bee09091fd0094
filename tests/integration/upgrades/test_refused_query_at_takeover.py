"""A node that takes over a running job of release 0.4.0 refuses its stored queries as a resume does.

Run this file with that release as LOCKSTEP_BINARY to record the archive.
"""

import tarfile
import tempfile
from pathlib import Path

from cluster_client import get_status, start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from recorded_upgrades import extract_archive, get_archive_path

MINI_BATCH = "SET 'table.exec.mini-batch.enabled' = 'true';\n"
SQL = """
CREATE TABLE events (id INT, t TIMESTAMP(3), WATERMARK FOR t AS t)
WITH ('connector' = 'datagen', 'rows-per-second' = '100');
CREATE TABLE totals (total BIGINT) WITH ('connector' = 'blackhole');
INSERT INTO totals SELECT COUNT(*) FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' DAY)
GROUP BY window_start, window_end;
"""


def test_a_running_job_with_a_refused_query_starts_only_after_its_rewrite(tmp_path):
    def has_failed_or_started():
        status = get_status(tmp_path, "job")
        return status["state"] != "running" or (status["attempt"] and status["attempt"]["last_checkpoint"])

    extract_archive(tmp_path, "0.4.0", "running-refused-query")
    with start_node(tmp_path) as node:
        node.wait_until(lambda: "leading" in node.read_log(), "a leader")
        node.wait_until(has_failed_or_started, "the refusal or a checkpoint")
        assert "starting attempt" not in node.read_log()
        assert "remove the setting" in get_status(tmp_path, "job")["error"]
        (tmp_path / "job.sql").write_text(SQL)
        submit_job(tmp_path, "job.sql")
        wait_for_checkpoints(tmp_path, "job", 1)
        assert "from checkpoint 0" not in node.read_log()


def record_archive(directory):
    with start_node(directory) as node:
        node.wait_until(lambda: "leading" in node.read_log(), "a leader")
        wait_for_nodes(directory, 1)
        for settings in ("", MINI_BATCH):
            (directory / "job.sql").write_text(settings + SQL)
            submit_job(directory, "job.sql", "--allow-changes")
            wait_for_checkpoints(directory, "job", 2)
    with tarfile.open(get_archive_path("0.4.0", "running-refused-query"), "x:xz") as archive:
        archive.add(directory / ".lockstep", ".lockstep")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        record_archive(Path(temporary_directory))
