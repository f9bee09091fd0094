"""Updating queries from Kafka keep 'upsert-kafka' and 'jdbc' tables right, and `verify` and `diff` compare those."""

import json
import random
import time
import uuid
from dataclasses import dataclass, field
from pathlib import Path

import pytest
from background_process import RunningJob
from event_jobs import verify_any_checkpoint
from kafka_driver import KafkaDriver, Message
from kafka_jobs import create_topic, format_options, get_table_options
from lockstep_command import REFUSED_STATUS, run_lockstep

pytestmark = pytest.mark.xdist_group("updating_sinks")
DIFFERENT_STATUS = 1
PARTITION_COUNT = 3
JOB = """
CREATE TABLE bids (k INT, v BIGINT) WITH ({bids});
CREATE TABLE totals (k INT, a BIGINT, b BIGINT, PRIMARY KEY (k) NOT ENFORCED) WITH ({totals});
CREATE TABLE ranks (k INT, a BIGINT, b BIGINT, PRIMARY KEY (k, a) NOT ENFORCED) WITH ({ranks});
INSERT INTO totals SELECT k, COUNT(DISTINCT v), SUM(v) FROM bids GROUP BY k;
INSERT INTO ranks SELECT * FROM (SELECT k, ROW_NUMBER() OVER (PARTITION BY k ORDER BY v DESC) AS r, v FROM bids)
WHERE r <= 3;
"""
SCHEMA = """
CREATE TABLE totals_{suffix} (k int PRIMARY KEY, a bigint, b bigint);
CREATE TABLE ranks_{suffix} (k int, a bigint, b bigint, PRIMARY KEY (k, a));
"""
SINKS = ("totals", "ranks")


@dataclass
class Bids:
    """The input topic, with a model of the tables that it must leave."""

    driver: KafkaDriver
    options: dict
    generator: random.Random = field(default_factory=lambda: random.Random(1))
    values: dict = field(default_factory=dict)

    def produce_bids(self, count):
        bids = [(int(self.generator.paretovariate(0.3)) % 500, self.generator.randrange(2000)) for _ in range(count)]
        for key, value in bids:
            self.values.setdefault(key, []).append(value)
        messages = [Message(json.dumps({"k": key, "v": value}), value % PARTITION_COUNT) for key, value in bids]
        self.driver.produce(self.options["topic"], messages)

    def compute_tables(self):
        groups = [(key, sorted(values, reverse=True)) for key, values in sorted(self.values.items())]
        return {
            "totals": [(key, len(set(values)), sum(values)) for key, values in groups],
            "ranks": [(key, rank, value) for key, values in groups for rank, value in enumerate(values[:3], 1)],
        }

    def write_job(self, path: Path, sinks):
        options = {name: format_options(sinks.get_options(name)) for name in SINKS}
        path.write_text(JOB.format(bids=format_options(self.options), **options))


class TopicSinks:
    def __init__(self, kafka, driver):
        self.kafka, self.driver = kafka, driver
        self.topics = {name: create_topic(driver, PARTITION_COUNT) for name in SINKS}

    def get_options(self, name):
        formats = {"format": None, "key.format": "json", "value.format": "json"}
        return get_table_options(self.kafka, self.topics[name]) | {"connector": "upsert-kafka"} | formats

    def read_last_messages(self, name):
        return list({message.key: message for message in self.driver.consume(self.topics[name])}.values())

    def read_table(self, name):
        return sorted(tuple(json.loads(message.value).values()) for message in self.read_last_messages(name))

    def replace_total(self, row):
        last = next(message for message in self.read_last_messages("totals") if json.loads(message.key)["k"] == row[0])
        value = json.dumps(dict(zip("kab", row, strict=True)), separators=(",", ":"))
        self.driver.produce(self.topics["totals"], [Message(value, last.partition, last.key)])


class DatabaseSinks:
    def __init__(self, database):
        self.database = database
        self.suffix = uuid.uuid4().hex[:8]
        database.execute_sql(SCHEMA.format(suffix=self.suffix))

    def get_options(self, name):
        return self.database.get_table_options(f"{name}_{self.suffix}")

    def read_table(self, name):
        lines = self.database.execute_sql(f"SELECT concat_ws(' ', k, a, b) FROM {name}_{self.suffix}")
        return sorted(tuple(map(int, line.split())) for line in lines)

    def replace_total(self, row):
        self.database.execute_sql(f"UPDATE totals_{self.suffix} SET a = {row[1]}, b = {row[2]} WHERE k = {row[0]}")


@pytest.fixture
def bids(kafka, driver):
    return Bids(driver, get_table_options(kafka, create_topic(driver, PARTITION_COUNT)))


@pytest.fixture(params=["upsert-kafka", "jdbc"])
def create_sinks(request, kafka, driver):
    if request.param == "upsert-kafka":
        return lambda: TopicSinks(kafka, driver)
    request.getfixturevalue("database")  # Sets the password.
    return lambda: DatabaseSinks(request.getfixturevalue("postgres").create_database())


def wait_for_tables(job, bids, sinks):
    expected_tables = bids.compute_tables()
    job.wait_until(lambda: {name: sinks.read_table(name) for name in SINKS} == expected_tables, "the expected tables")


def test_the_tables_follow_the_input_through_kills_rescaling_and_spilling(tmp_path, bids, create_sinks):
    sinks = create_sinks()
    bids.write_job(tmp_path / "job.sql", sinks)
    for options in (["--nodes", 2], ["--memory-limit", "64KiB"]):
        with RunningJob(tmp_path, *options) as job:
            bids.produce_bids(3000)
            wait_for_tables(job, bids, sinks)
            earlier_total = max(bids.compute_tables()["totals"], key=lambda row: row[2])
            bids.produce_bids(3000)
            run_lockstep(tmp_path, "verify", "job.sql")
            bids.produce_bids(3000)
        run_lockstep(tmp_path, "verify", "job.sql")
    with RunningJob(tmp_path, "--nodes", 3) as job:
        wait_for_tables(job, bids, sinks)
        job.stop()
    run_lockstep(tmp_path, "verify", "job.sql")

    bids.write_job(tmp_path / "other.sql", create_sinks())
    run_lockstep(tmp_path, "reference", "other.sql")
    assert "equal: " in run_lockstep(tmp_path, "diff", "job.sql", "other.sql").stdout

    # This row was right at an earlier checkpoint.
    sinks.replace_total(earlier_total)
    run_lockstep(tmp_path, "verify", "job.sql", expected_status=DIFFERENT_STATUS)
    run_lockstep(tmp_path, "verify", "job.sql", "--sink", "ranks")
    result = run_lockstep(tmp_path, "diff", "job.sql", "other.sql", expected_status=DIFFERENT_STATUS)
    assert str(earlier_total[2]) in result.stdout


def test_an_edit_cannot_leave_a_table_incomplete(tmp_path, kafka, driver, bids):
    sinks = TopicSinks(kafka, driver)
    bids.write_job(tmp_path / "job.sql", sinks)
    bids.produce_bids(100)
    with RunningJob(tmp_path) as job:
        wait_for_tables(job, bids, sinks)
        job.stop()
    sql = (tmp_path / "job.sql").read_text()
    for text, replacement, reason in (
        ("SUM(v)", "SUM(v) + 1", "a change of its expressions"),
        ("SUM(v)", "MAX(v)", "a start in a running job"),
    ):
        (tmp_path / "job.sql").write_text(sql.replace(text, replacement))
        result = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", expected_status=REFUSED_STATUS, timeout=60)
        assert reason in result.stderr

    added_query = "CREATE TABLE copies WITH ('connector' = 'blackhole') AS SELECT * FROM bids;"
    (tmp_path / "job.sql").write_text(sql + added_query)
    bids.produce_bids(100)
    with RunningJob(tmp_path, "--allow-changes") as job:
        wait_for_tables(job, bids, sinks)
        job.stop()
    for options in ([], ["--sample", 3]):
        run_lockstep(tmp_path, "verify", "job.sql", *options)


@pytest.mark.parametrize(
    ("options", "settings"),
    [([], ""), (["--memory-limit", "64KiB"], ""), ([], "SET 'table.exec.state.ttl' = '1 d';")],
    ids=["in_memory", "spilled", "ttl"],
)
def test_a_restore_writes_the_whole_tables_to_new_sinks(options, settings, tmp_path, bids, create_sinks):
    def write_job(sinks):
        path = tmp_path / "job.sql"
        bids.write_job(path, sinks)
        top_n_without_ttl = (
            "SELECT /*+ STATE_TTL('bids' = '0 s') */ k, ROW_NUMBER()" if settings else "SELECT k, ROW_NUMBER()"
        )
        path.write_text(settings + path.read_text().replace("SELECT k, ROW_NUMBER()", top_n_without_ttl))
        return sinks

    sinks = write_job(create_sinks())
    bids.produce_bids(6000)
    with RunningJob(tmp_path, "--nodes", 2, *options) as job:
        wait_for_tables(job, bids, sinks)
        job.stop()
    run_lockstep(tmp_path, "savepoint", "create", "savepoint")
    bids.produce_bids(20)
    with RunningJob(tmp_path, *options) as job:
        wait_for_tables(job, bids, sinks)
        job.stop()

    sinks = write_job(create_sinks())
    options = [*options, "--store", "restored", "--from-savepoint", "savepoint", "--allow-changes"]
    # Each attempt ends at its first checkpoint, which can precede the end of the rewrite.
    for node_count in (3, 1):
        with RunningJob(tmp_path, *options, "--nodes", node_count, "--batch-size", 1) as job:
            job.wait_for_checkpoints(1)
    with RunningJob(tmp_path, *options, "--nodes", 2) as job:
        wait_for_tables(job, bids, sinks)
        bids.produce_bids(20)
        wait_for_tables(job, bids, sinks)
        job.stop()


def test_verify_accepts_a_checkpoint_with_buffered_rows_of_a_union(tmp_path, kafka, driver, database):
    """The memory limit makes the operator release fewer rows in an epoch than it receives."""
    topic = create_topic(driver)
    start_ms = int(time.time() * 1000) - 600_000
    messages = [Message(json.dumps({"k": index % 3000}), timestamp=start_ms + 5 * index) for index in range(60_000)]
    driver.produce(topic, messages)
    database.execute_sql("CREATE TABLE totals (k int PRIMARY KEY, n bigint)")
    (tmp_path / "job.sql").write_text(f"""
        CREATE TABLE bids (k INT, ts TIMESTAMP_LTZ(3) METADATA FROM 'timestamp', WATERMARK FOR ts AS ts)
        WITH ({format_options(get_table_options(kafka, topic))});
        CREATE TABLE totals (k INT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED)
        WITH ({format_options(database.get_table_options("totals"))});
        INSERT INTO totals SELECT /*+ STATE_TTL('u' = '1 d') */ k, COUNT(*)
        FROM (SELECT k FROM bids UNION ALL SELECT k + 1 FROM bids) u GROUP BY k;""")
    for is_stopped in (False, False, False, True):
        with RunningJob(tmp_path, "--memory-limit", "16KiB", "--batch-size", 20) as job:
            job.wait_for_checkpoints(2)
            if is_stopped:
                job.stop()
        assert verify_any_checkpoint(tmp_path) or not is_stopped


def test_the_rewrite_of_a_large_table_continues_after_kills(tmp_path, kafka, driver, database):
    key_count = 150_000
    topic = create_topic(driver)
    driver.produce(topic, [Message(json.dumps({"k": key})) for key in range(key_count)])

    def write_job(table_name):
        database.execute_sql(f"CREATE TABLE {table_name} (k text PRIMARY KEY, n bigint)")
        (tmp_path / "job.sql").write_text(
            f"CREATE TABLE events (k STRING) WITH ({format_options(get_table_options(kafka, topic))});"
            "CREATE TABLE totals (k STRING, n BIGINT, PRIMARY KEY (k) NOT ENFORCED) "
            f"WITH ({format_options(database.get_table_options(table_name))});"
            "INSERT INTO totals SELECT k, COUNT(*) FROM events GROUP BY k;"
        )

    write_job("first_totals")
    with RunningJob(tmp_path, "--memory-limit", "8MiB") as job:
        job.wait_until(lambda: database.count_rows("first_totals") == key_count, "all keys")
        job.stop()
    write_job("second_totals")
    options = ["--allow-changes", "--checkpoint-interval", "1ms", "--batch-size", 16]
    for node_count in (1, 3):
        with RunningJob(tmp_path, *options, "--nodes", node_count) as job:
            job.wait_for_checkpoints(1)
    with RunningJob(tmp_path, *options, "--nodes", 2) as job:
        job.wait_for_checkpoints(1)
        job.stop()
    assert database.execute_sql("SELECT concat_ws(' ', count(*), sum(n)) FROM second_totals") == [
        f"{key_count} {key_count}"
    ]
