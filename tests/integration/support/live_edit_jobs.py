"""A job over an EventTopic on a cluster, for the tests that edit it while it runs."""

import contextlib

from cluster_client import get_status, start_cluster, submit_job, wait_for_checkpoints, wait_for_nodes
from server_process import wait_until
from tumble_jobs import read_totals


def submit_sql(directory, sql, *options, expected_status=0):
    """Returns the command's output."""
    (directory / "job.sql").write_text(sql)
    result = submit_job(directory, "job.sql", *options, expected_status=expected_status)
    return result.stdout + result.stderr


def submit_edit(directory, sql, *options, expected_status=0):
    return submit_sql(directory, sql, "--allow-changes", *options, expected_status=expected_status)


@contextlib.contextmanager
def start_job(directory, sql, *node_options, node_count=2):
    """Yields the cluster."""
    with start_cluster(directory, node_count, "--log-level", "info", *node_options) as cluster:
        wait_for_nodes(directory, node_count)
        submit_sql(directory, sql)
        wait_for_checkpoints(directory, "job", 1)
        yield cluster


def wait_while_running(directory, condition, description):
    """Calls `condition` with the job's status."""

    def check_status():
        status = get_status(directory, "job")
        assert status["state"] == "running", status["error"]
        return "queries" in status and condition(status)

    wait_until(check_status, description)


def wait_for_window(directory, sink_name, start_second):
    wait_while_running(
        directory, lambda _: start_second in read_totals(directory, sink_name), f"window {start_second} of {sink_name}"
    )
