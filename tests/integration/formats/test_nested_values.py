"""Queries on parts of nested values give the reference's rows from Avro too, and on several nodes."""

import pytest
from lockstep_command import PROJECT_ROOT, read_committed_rows, run_lockstep

CASE_DIRECTORY = PROJECT_ROOT / "tests/cases/nested_partial_access"
SOURCE_OPTIONS = "'path'='input/orders', 'format'='json'"


@pytest.mark.parametrize("format_name", ["json", "avro"])
def test_partial_access_equals_the_reference(format_name, tmp_path):
    (tmp_path / "input/orders").mkdir(parents=True)
    (tmp_path / "input/orders/part").write_bytes((CASE_DIRECTORY / "input/orders/part-000.jsonl").read_bytes() * 100)
    job_sql = (CASE_DIRECTORY / "job.sql").read_text()
    copy_options = f"'path'='copies', 'format'='{format_name}'"
    (tmp_path / "copy.sql").write_text(
        job_sql.partition("EXECUTE STATEMENT SET")[0]
        + f"CREATE TABLE copies WITH ({copy_options}) LIKE orders; INSERT INTO copies SELECT * FROM orders;"
    )
    run_lockstep(tmp_path, "run", "copy.sql", "--store", "copy-store", "--parallelism", 2)

    (tmp_path / "job.sql").write_text(job_sql.replace(SOURCE_OPTIONS, copy_options))
    run_lockstep(tmp_path, "reference", "job.sql", "--output-directory", "expected")
    run_lockstep(tmp_path, "run", "job.sql", "--nodes", 2, "--parallelism", 2, "--batch-size", 100)
    rows = read_committed_rows(tmp_path / "output")
    assert rows == read_committed_rows(tmp_path / "expected")
    assert len(rows) == job_sql.count("INSERT INTO")
