"""In watermark order, a union reads its tables separately if it would change the watermarks of another query."""

import json

import pytest
from background_process import RunningJob
from event_jobs import read_audit, verify_job
from kafka_jobs import BOUNDED
from lockstep_command import run_lockstep
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals

pytestmark = pytest.mark.xdist_group("scan_scopes")

OPTIONS = {"scan.order": "watermark", "scan.watermark.idle-timeout": "1 s"}
QUERIES = {"own": format_insert("own"), "united": format_insert("united", "all_events")}


class TwoTableJob:
    def __init__(self, kafka, driver, directory):
        self.quiet_topic, self.busy_topic = EventTopic(kafka, driver), EventTopic(kafka, driver)
        self.directory = directory
        self.produce_seconds(range(25), range(25))

    def produce_seconds(self, quiet_seconds, busy_seconds):
        self.busy_topic.produce_seconds(busy_seconds)
        self.quiet_topic.produce_seconds(quiet_seconds)

    def format_sql(self, sink_names, options=OPTIONS):
        sql = self.quiet_topic.declare_table(options=options) + self.busy_topic.declare_table("busy", options)
        sql += "CREATE VIEW all_events AS SELECT * FROM events UNION ALL SELECT * FROM busy;\n"
        return sql + "".join(map(declare_sink, QUERIES)) + "".join(QUERIES[name] for name in sink_names)

    def run_until_window(self, sink_names, start_second, *arguments, options=OPTIONS):
        sql = self.format_sql(sink_names, options)
        (self.directory / "job.sql").write_text(sql)
        with RunningJob(self.directory, "--allow-changes", *arguments) as job:
            job.wait_until(
                lambda: all(start_second in read_totals(self.directory, name) for name in sink_names),
                f"window {start_second}",
            )
            job.stop()

    def run_through_idleness(self, *arguments):
        """The union passes second 60 without the quiet table, whose seconds from 25 on arrive after a kill."""
        (self.directory / "job.sql").write_text(self.format_sql(QUERIES))
        with RunningJob(self.directory, "--allow-changes", *arguments) as job:
            self.busy_topic.produce_seconds(range(25, 65))
            job.wait_until(lambda: 50 in read_totals(self.directory, "united"), "window 50 of the union")
        self.produce_seconds(range(25, 85), range(65, 85))
        self.run_until_window(QUERIES, 70)
        assert read_totals(self.directory, "own") == dict.fromkeys(range(0, 80, 10), 10)
        assert read_totals(self.directory, "united")[50] == 10


@pytest.fixture
def job(kafka, driver, tmp_path):
    return TwoTableJob(kafka, driver, tmp_path)


def test_each_query_replays_its_own_overrides(job, tmp_path):
    job.run_through_idleness("--nodes", 2)
    verify_job(tmp_path)
    verify_job(tmp_path, "--from", "2024-01-01 00:01:00")

    backfill_directory = tmp_path / "backfill"
    backfill_directory.mkdir()
    (backfill_directory / "job.sql").write_text(job.format_sql(QUERIES, OPTIONS | BOUNDED))
    overrides = read_audit(tmp_path, "--overrides")
    (backfill_directory / "overrides.jsonl").write_text("".join(json.dumps(entry) + "\n" for entry in overrides))
    run_lockstep(backfill_directory, "run", "job.sql", "--overrides", "overrides.jsonl", "--parallelism", 2)
    for name in QUERIES:
        assert read_totals(tmp_path, name).items() <= read_totals(backfill_directory, name).items()


def test_a_union_keeps_its_state_and_overrides_when_it_is_separated(job, tmp_path):
    job.busy_topic.produce_seconds(range(25, 45))
    job.run_until_window(["united"], 30)
    job.produce_seconds(range(25, 65), range(45, 65))
    job.run_until_window(QUERIES, 50)
    totals = read_totals(tmp_path, "united")
    assert [totals[start] for start in (20, 30, 40, 50)] == [15, 10, 20, 20]
    verify_job(tmp_path)


@pytest.mark.parametrize("sink_name", QUERIES)
def test_the_remaining_query_can_change_to_append_order(sink_name, job, tmp_path):
    job.run_through_idleness()
    job.produce_seconds(range(85, 95), range(85, 95))
    job.run_until_window([sink_name], 80)
    job.produce_seconds(range(95, 105), range(95, 105))
    job.run_until_window([sink_name], 90, options={})
    totals = read_totals(tmp_path, sink_name)
    assert [totals[80], totals[90]] == [10 if sink_name == "own" else 20] * 2
    verify_job(tmp_path)
