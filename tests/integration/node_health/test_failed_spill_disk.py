"""A job continues on the other nodes if the spill disk of one node has failed for good."""

import contextlib
import subprocess

import pytest
from background_process import BackgroundProcess
from cluster_client import get_status, submit_job, wait_for_nodes
from event_jobs import count_committed_events, format_count_query, format_event, write_event_job, write_partitions
from refusable_jobs import run_for_status
from server_process import wait_until
from tool_requirements import require_program

NODE_COUNT = 3
EVENT_COUNT = 600_000
FINISH_TIMEOUT_SECONDS = 60
# A node calls pwrite only for its spill file.
FAILED_DISK_SOURCE = """
#include <errno.h>
#include <sys/types.h>
ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  errno = EIO;
  return -1;
}
ssize_t pwrite64(int descriptor, const void* bytes, size_t size, off_t offset) __attribute__((alias("pwrite")));
"""
# A node calls mkostemp only to create its spill file.
READ_ONLY_DISK_SOURCE = """
#include <errno.h>
int mkostemp(char* path, int flags) {
  errno = EROFS;
  return -1;
}
int mkostemp64(char* path, int flags) __attribute__((alias("mkostemp")));
"""
READ_ONLY_AT_START_SOURCE = """
#include <fcntl.h>
#include <string.h>
#include <unistd.h>
int access(const char* path, int mode) {
  if (mode != W_OK || !strstr(path, "/spill-files")) return faccessat(AT_FDCWD, path, mode, 0);
  errno = EROFS;
  return -1;
}
"""


def build_failed_disk_library(directory, source):
    library_path = directory / "failed_disk.so"
    command = [require_program("cc"), "-shared", "-fPIC", "-o", library_path, "-x", "c", "-"]
    subprocess.run(command, input=source, text=True, check=True)
    return library_path


def run_spilling_job(directory, faulty_indexes, source):
    """Returns the status of the job after its end."""

    def get_job_state():
        return get_status(directory, "job")["state"]

    write_partitions(directory / "input", [[format_event(index / 1000, index) for index in range(EVENT_COUNT)]])
    write_event_job(directory, query=format_count_query(window_seconds=3600))
    faulty_environment = {"LD_PRELOAD": str(build_failed_disk_library(directory, source))}
    (directory / "spill-files").mkdir()
    with contextlib.ExitStack() as stack:
        for index in range(NODE_COUNT):
            arguments = ["node", "--parallelism", 1, "--memory-limit", "4MiB", "--spill-directory", "spill-files"]
            environment = faulty_environment if index in faulty_indexes else None
            stack.enter_context(BackgroundProcess(directory, *arguments, environment=environment))
            wait_for_nodes(directory, index + 1)
        if len(faulty_indexes) < NODE_COUNT:
            submit_job(directory, "job.sql")
        else:
            # The exit status depends on whether the job has failed before the command ends.
            run_for_status(directory, "submit", "job.sql", "--checkpoint-interval", "100ms")
        wait_until(lambda: get_job_state() in ("finished", "failed"), "the job's end", FINISH_TIMEOUT_SECONDS)
        return get_status(directory, "job")


@pytest.mark.parametrize(
    ("faulty_index", "source"),
    [
        pytest.param(0, FAILED_DISK_SOURCE, id="leader"),
        pytest.param(NODE_COUNT - 1, FAILED_DISK_SOURCE, id="follower"),
        pytest.param(NODE_COUNT - 1, READ_ONLY_DISK_SOURCE, id="read_only_follower"),
        pytest.param(NODE_COUNT - 1, READ_ONLY_DISK_SOURCE + READ_ONLY_AT_START_SOURCE, id="read_only_at_start"),
    ],
)
def test_job_finishes_although_every_spill_write_of_one_node_fails(faulty_index, source, tmp_path):
    assert run_spilling_job(tmp_path, [faulty_index], source)["state"] == "finished"
    assert count_committed_events(tmp_path) == EVENT_COUNT


def test_job_fails_if_all_nodes_start_with_a_read_only_spill_directory(tmp_path):
    status = run_spilling_job(tmp_path, range(NODE_COUNT), READ_ONLY_DISK_SOURCE + READ_ONLY_AT_START_SOURCE)
    assert status["state"] == "failed"
    assert "Read-only file system" in status["error"]
