"""Each archive has the SQL, input, store and output of a job that release 0.2.0 ran to its end."""

import subprocess

from lockstep_command import REFUSED_STATUS, read_committed_rows, run_lockstep
from recorded_savepoints import SAVEPOINT_DIRECTORY


def test_sum_of_if_beside_double_sum_resumes(tmp_path):
    archive_path = SAVEPOINT_DIRECTORY / "identity-0.2.0-sum-beside-double-sum.tar.xz"
    subprocess.run(["tar", "--extract", "--file", archive_path], cwd=tmp_path, check=True)
    expected_rows = read_committed_rows(tmp_path / "output")
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_committed_rows(tmp_path / "output") == expected_rows


def test_sum_of_truncate_resumes_after_the_rewrite_that_its_refusal_names(tmp_path):
    archive_path = SAVEPOINT_DIRECTORY / "identity-0.2.0-truncate-beside-double-sum.tar.xz"
    subprocess.run(["tar", "--extract", "--file", archive_path], cwd=tmp_path, check=True)
    expected_rows = read_committed_rows(tmp_path / "output")
    refusal = run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS).stderr
    assert "TRY_CAST the summand to its own type" in refusal
    sql = (tmp_path / "job.sql").read_text()
    (tmp_path / "job.sql").write_text(sql.replace("TRUNCATE(price,2)", "TRY_CAST(TRUNCATE(price,2) AS DECIMAL(18, 2))"))
    run_lockstep(tmp_path, "run", "job.sql")
    run_lockstep(tmp_path, "verify", "job.sql")
    assert read_committed_rows(tmp_path / "output") == expected_rows
