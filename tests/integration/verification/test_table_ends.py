"""A replay that ends unbounded tables has every row of the live job."""

from backfill_jobs import OVERRIDES, SETTINGS, produce_seconds
from background_process import RunningJob
from event_jobs import write_two_table_job
from kafka_jobs import BOUNDED, create_topic, get_table_options
from lockstep_command import read_committed_rows, run_lockstep

QUERY = """SELECT a.t, a.k, b.k, b.score FROM events a JOIN others b
ON a.k = b.k AND b.t BETWEEN a.t AND a.t + INTERVAL '1' SECOND"""


def test_a_quiet_table_holds_the_watermark_until_all_tables_end(kafka, driver, tmp_path):
    topics = [create_topic(driver, settings=SETTINGS) for _ in range(2)]

    def write_join_job(directory, options):
        tables = [get_table_options(kafka, topic) | options for topic in topics]
        return write_two_table_job(directory, *tables, {"results": QUERY})

    produce_seconds(driver, topics[0], [2])
    produce_seconds(driver, topics[1], [100, 2], first_tick=5)
    with RunningJob(write_join_job(tmp_path, {})) as job:
        job.wait_until(lambda: read_committed_rows(tmp_path / "output").get("results"), "the match")
        job.stop()
    live_rows = read_committed_rows(tmp_path / "output")

    run_lockstep(tmp_path, "reference", "job.sql", "--store=.lockstep", "--end-input", "--output-directory=ended")
    assert read_committed_rows(tmp_path / "ended") == live_rows

    (tmp_path / "overrides.jsonl").write_text(run_lockstep(tmp_path, "audit", "job.sql", "--overrides").stdout)
    run_lockstep(write_join_job(tmp_path / "backfill", BOUNDED), "run", "job.sql", "--parallelism=2", *OVERRIDES)
    assert read_committed_rows(tmp_path / "backfill/output") == live_rows
