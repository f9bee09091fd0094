"""A file that becomes shorter under a running job fails it, instead of ending early."""

import contextlib
import gzip

import pytest
from background_process import RunningJob
from kafka_jobs import format_options, read_file_ids, run_job, write_job
from lockstep_command import FAILED_STATUS

CONTENT = b"".join(b"%d\n" % id_ for id_ in range(100, 200))


@pytest.mark.parametrize(
    ("name", "content", "kept_size"),
    [("ids", CONTENT, 0), ("ids", CONTENT, 200), ("ids", CONTENT, 202), ("ids.gz", gzip.compress(CONTENT), 0)],
    ids=["empty", "whole_lines", "partial_line", "compressed"],
)
def test_file_that_is_being_rewritten_loses_no_rows(tmp_path, database, name, content, kept_size):
    path = tmp_path / name
    path.write_bytes(content)
    database.execute_sql("CREATE TABLE locked (id integer)")
    # The job lists its tables in order, and reads none before it has copied the locked one.
    write_job(tmp_path, {"connector": "filesystem", "path": name, "format": "csv"})
    with (tmp_path / "job.sql").open("a") as sql:
        sql.write(f"""CREATE TABLE locked (id INT) WITH ({format_options(database.get_table_options("locked"))});
            INSERT INTO results SELECT * FROM locked;""")
    with contextlib.ExitStack() as stack:
        with database.hold_transaction("LOCK TABLE locked"):
            job = stack.enter_context(RunningJob(tmp_path))
            job.wait_until(lambda: database.count_sessions("wait_event_type = 'Lock'"), "the second listing")
            path.write_bytes(content[:kept_size])
        assert f"the file ends after {kept_size} bytes" in job.wait_for_exit(FAILED_STATUS)
    path.write_bytes(content)
    run_job(tmp_path)
    assert read_file_ids(tmp_path) == list(range(100, 200))
