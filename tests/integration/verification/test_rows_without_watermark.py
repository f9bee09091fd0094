"""`verify` requires the rows of the records in a checkpoint, although no watermark makes them due."""

import pytest
from background_process import RunningJob
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options, make_messages, read_file_rows
from lockstep_command import run_lockstep

pytestmark = pytest.mark.xdist_group("rows_without_watermark")
DIFFERENT_STATUS = 1
ROW_COUNT = 100
QUERIES = {
    "stateless": "SELECT id FROM bids",
    "deduplication": """SELECT id FROM (
        SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY PROCTIME()) AS r FROM bids) WHERE r = 1""",
    "join": "SELECT b.id FROM bids b JOIN wins w ON b.id = w.id",
}


def write_job(directory, sources, query, sink=FILE_SINK, key=""):
    tables = (f"CREATE TABLE {name} (id INT) WITH ({format_options(options)});" for name, options in sources.items())
    (directory / "job.sql").write_text(
        f"{''.join(tables)} CREATE TABLE results (id INT {key}) WITH ({format_options(sink)});"
        f"INSERT INTO results {query};"
    )


@pytest.fixture
def sources(kafka, driver):
    options = {name: get_table_options(kafka, create_topic(driver, 2)) for name in ("bids", "wins")}
    for table_options in options.values():
        driver.produce(table_options["topic"], make_messages(range(ROW_COUNT), 2))
    return options


def delete_first_row(directory):
    path = min((directory / "output/results").glob("part-*"))
    path.write_text("".join(path.read_text().splitlines(keepends=True)[1:]))


def read_failing_verdict(directory):
    output = run_lockstep(directory, "verify", "job.sql", expected_status=DIFFERENT_STATUS).stdout
    return output.splitlines()[-1].split(":")[0]


@pytest.mark.parametrize("query_name", QUERIES)
def test_a_stopped_job_needs_every_row(tmp_path, sources, query_name):
    write_job(tmp_path, sources, QUERIES[query_name])
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: len(read_file_rows(tmp_path)) == ROW_COUNT, "all rows")
        job.stop()
    run_lockstep(tmp_path, "verify", "job.sql")
    delete_first_row(tmp_path)
    assert read_failing_verdict(tmp_path) == "different"


def test_a_stopped_job_needs_every_key_of_an_aggregated_join(tmp_path, sources, database):
    database.execute_sql("CREATE TABLE results (id int PRIMARY KEY)")
    query = QUERIES["join"] + " GROUP BY b.id"
    write_job(tmp_path, sources, query, database.get_table_options("results"), ", PRIMARY KEY (id) NOT ENFORCED")
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: database.count_rows("results") == ROW_COUNT, "all rows")
        job.stop()
    run_lockstep(tmp_path, "verify", "job.sql")
    database.execute_sql("DELETE FROM results WHERE id = 7")
    assert read_failing_verdict(tmp_path) == "different"


@pytest.mark.parametrize("query_name", ["stateless", "deduplication"])
def test_a_running_job_does_not_pass_without_a_row(tmp_path, sources, query_name):
    write_job(tmp_path, sources, QUERIES[query_name])
    with RunningJob(tmp_path, "--checkpoint-interval", "10ms") as job:
        job.wait_until(lambda: len(read_file_rows(tmp_path)) == ROW_COUNT, "all rows")
        job.wait_for_checkpoints(5)
        run_lockstep(tmp_path, "verify", "job.sql")
        delete_first_row(tmp_path)
        assert read_failing_verdict(tmp_path) == "different"


def test_a_killed_job_needs_every_row_of_a_join(tmp_path, sources):
    write_job(tmp_path, sources, QUERIES["join"])
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: len(read_file_rows(tmp_path)) == ROW_COUNT, "all rows")
        job.wait_for_checkpoints(5)
    run_lockstep(tmp_path, "verify", "job.sql")
    delete_first_row(tmp_path)
    assert read_failing_verdict(tmp_path) == "different"
