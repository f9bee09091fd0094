"""A node that takes over the running jobs of release 0.4.0 refuses those whose stored plan can give other rows.

Run this file with that release as LOCKSTEP_BINARY to record the archive.
"""

import tarfile
import tempfile
from pathlib import Path

import pytest
from cluster_client import get_status, start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from lockstep_command import REFUSED_STATUS
from recorded_upgrades import extract_archive, get_archive_path

KEEP_SETTING = "SET 'lockstep.upgrade.keep-refused-queries' = 'true';\n"
TTL_SETTING = "SET 'table.exec.state.ttl' = '1 h';\n"
SINK = "CREATE TABLE totals (total BIGINT) WITH ('connector' = 'blackhole');\n"
SOURCES = "".join(
    f"CREATE TABLE {name} (id BIGINT, t TIMESTAMP(3), WATERMARK FOR t AS t) "
    "WITH ('connector' = 'datagen', 'rows-per-second' = '10');\n"
    for name in ("orders", "payments", "refunds")
)
SESSIONS = """INSERT INTO totals SELECT COUNT(*) FROM SESSION(TABLE orders, DESCRIPTOR(t), INTERVAL '5' SECOND)
WHERE {} GROUP BY window_start, window_end;
"""
JOIN = """INSERT INTO totals SELECT /*+ STATE_TTL({}) */ r.id
FROM orders o JOIN (payments p JOIN refunds r ON p.id = r.id) ON o.id = p.id;
"""
REFUSED_QUERIES = {
    "sessions": SESSIONS.format("window_end IS NOT NULL AND id <> 104"),
    "shorter_hint": TTL_SETTING + JOIN.format("'p' = '5 s', 'r' = '5 s'"),
    "shorter_hint_of_one_input": TTL_SETTING + JOIN.format("'p' = '5 s'"),
    "longer_hint": TTL_SETTING + JOIN.format("'p' = '2 h', 'r' = '2 h'"),
}
QUERIES = REFUSED_QUERIES | {
    "control_sessions": SESSIONS.format("id <> 104"),
    "control_hint": TTL_SETTING + JOIN.format("'o' = '5 s'"),
}


@pytest.fixture(scope="module")
def cluster_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("takeover")
    extract_archive(directory, "0.4.0", "running-replaced-plans")
    with start_node(directory) as node:
        node.wait_until(lambda: "leading" in node.read_log(), "a leader")
        yield directory, node


@pytest.mark.xdist_group("replaced_plan_at_takeover")
@pytest.mark.parametrize("name", QUERIES)
def test_a_takeover_refuses_the_stored_plans_that_an_admission_refuses(name, cluster_directory):
    directory, node = cluster_directory

    def has_failed_or_started():
        status = get_status(directory, name)
        return status["state"] != "running" or (status["attempt"] and status["attempt"]["last_checkpoint"])

    node.wait_until(has_failed_or_started, "the refusal or a checkpoint")
    status = get_status(directory, name)
    assert status["state"] == ("failed" if name in REFUSED_QUERIES else "running")
    sql = SINK + SOURCES + QUERIES[name]
    path = directory / f"{name}.sql"
    if name in REFUSED_QUERIES:
        assert "the stored plan of this query differs from Flink's" in status["error"]
        path.write_text(sql)
        assert "cannot continue as it is" in submit_job(directory, path, expected_status=REFUSED_STATUS).stderr
        sql = KEEP_SETTING + sql
    path.write_text(sql)
    submit_job(directory, path, "--allow-changes")
    wait_for_checkpoints(directory, name, 1)


def record_archive(directory):
    """The second version of each job declares its tables in another order than that of their ids."""
    with start_node(directory) as node:
        node.wait_until(lambda: "leading" in node.read_log(), "a leader")
        wait_for_nodes(directory, 1)
        for name, query in QUERIES.items():
            for tables in (SOURCES + SINK, SINK + SOURCES):
                (directory / f"{name}.sql").write_text(tables + query)
                submit_job(directory, f"{name}.sql", "--allow-changes")
                wait_for_checkpoints(directory, name, 2)
    with tarfile.open(get_archive_path("0.4.0", "running-replaced-plans"), "x:xz") as archive:
        archive.add(directory / ".lockstep", ".lockstep")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        record_archive(Path(temporary_directory))
