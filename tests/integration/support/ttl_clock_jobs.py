"""Jobs with a state TTL over topics and plain files, and the program that records their stores of release 0.4.0.

export LOCKSTEP_BINARY=RELEASE PYTHONPATH=tools/servers:tests/integration/support
python3 tests/integration/support/ttl_clock_jobs.py

It records only the archives that do not exist.
"""

import json
import os
import signal
import tarfile
import tempfile
from pathlib import Path

from event_jobs import ObservedJob, write_partitions
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver, Message
from kafka_jobs import FILE_SINK, format_options, write_job
from lockstep_command import read_committed_rows
from recorded_savepoints import BROKER_SETTINGS, SAVEPOINT_DIRECTORY, SERVERS_VARIABLE, START_MS, get_kafka_table

ARCHIVE_PATH = SAVEPOINT_DIRECTORY / "ttl-clock-0.4.0.tar.xz"
STAMP_ARCHIVE_PATH = SAVEPOINT_DIRECTORY / "ttl-stamps-0.4.0.tar.xz"
OPERATOR_KINDS = ["native", "reference"]
MINUTE_MS = 60_000
DAY_MS = 24 * 60 * MINUTE_MS
COLUMNS = "id INT, number INT, ms BIGINT"
TIMED_COLUMNS = f"{COLUMNS}, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts"
JOIN = "SELECT e.number FROM events e JOIN campaigns c ON e.id = c.id"
UNITED_TABLES = "(SELECT * FROM campaigns UNION ALL SELECT * FROM events)"
FUTURE_DAYS = [-1, 30_000, 30_001, 30_002]
CAMPAIGN_NUMBER = -1


def format_deduplication(table, order="PROCTIME()"):
    ranked_rows = f"SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY {order}) AS row_num FROM {table}"
    return f"SELECT number FROM ({ranked_rows}) WHERE row_num = 1"


def write_ttl_job(directory, topics, queries, campaign_columns=TIMED_COLUMNS):
    """`topics` are options by table name, and `queries` are by sink name. The TTL is 1 h."""
    tables = {name: (TIMED_COLUMNS, options) for name, options in topics.items()}
    tables["campaigns"] = (campaign_columns, {"connector": "filesystem", "path": "campaigns", "format": "json"})
    tables |= {name: ("number INT", FILE_SINK | {"path": f"output/{name}"}) for name in queries}
    lines = ["SET 'table.exec.state.ttl' = '1 h'"]
    lines += [f"CREATE TABLE {name} ({table[0]}) WITH ({format_options(table[1])})" for name, table in tables.items()]
    lines += [f"INSERT INTO {name} {query}" for name, query in queries.items()]
    directory.mkdir(exist_ok=True)
    (directory / "job.sql").write_text(";\n".join(lines) + ";\n")


def write_deduplication_job(directory, source, ttl):
    """Writes the first record of each id to the sink `results`."""
    ranked_rows = "SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY PROCTIME()) AS row_num FROM events"
    write_job(directory, source, query=f"SELECT id FROM ({ranked_rows}) WHERE row_num = 1")
    path = directory / "job.sql"
    path.write_text(f"SET 'table.exec.state.ttl' = '{ttl}';\n{path.read_text()}")


def write_campaigns(directory, event_times_ms):
    """The ids count from 0. `event_times_ms` are relative to START_MS."""
    rows = [{"id": id_, "number": CAMPAIGN_NUMBER, "ms": START_MS + ms} for id_, ms in enumerate(event_times_ms)]
    write_partitions(directory / "campaigns", [map(json.dumps, rows)])
    for path in (directory / "campaigns").iterdir():
        os.utime(path, (START_MS // 1000, START_MS // 1000))


def produce_minutes(driver, topic, minutes, id_=0, append_delay_ms=0):
    """Each record has its minute since START_MS as its number and as its event time."""
    rows = [{"id": id_, "number": minute, "ms": START_MS + minute * MINUTE_MS} for minute in minutes]
    driver.produce(topic, [Message(json.dumps(row), timestamp=row["ms"] + append_delay_ms) for row in rows])


def read_numbers(directory, sink):
    numbers = (json.loads(row)["number"] for row in read_committed_rows(directory / "output").get(sink, []))
    return sorted(number for number in numbers if number != CAMPAIGN_NUMBER)


def run_until_input(directory, event_count, *options):
    with ObservedJob(directory, *options) as job:
        job.wait_for_input(event_count)
        job.wait_for_checkpoints(2)
        job.stop()


def get_topic_options(topic):
    return get_kafka_table(topic) | {"scan.startup.mode": "earliest-offset"}


def record_jobs(directory, driver, operator_kind):
    def prepare_job(name, queries, table_names=("events",), **arguments):
        """Returns the job's directory, and the topic of `events`."""
        prefix = f"{name}-{operator_kind}"
        for table_name in table_names:
            driver.create_topic(f"{prefix}-{table_name}", settings={"retention.ms": -1})
        topics = {table_name: get_topic_options(f"{prefix}-{table_name}") for table_name in table_names}
        write_ttl_job(directory / prefix, topics, queries, **arguments)
        return directory / prefix, f"{prefix}-events"

    options = ["--operators", operator_kind]
    queries = {"joined": JOIN, "first_rows": format_deduplication(UNITED_TABLES)}
    for name, columns in [("untimed", COLUMNS), ("timed", TIMED_COLUMNS), ("expired", COLUMNS)]:
        job_queries = queries if name == "timed" else {"joined": JOIN}
        job_directory, topic = prepare_job(name, job_queries, campaign_columns=columns)
        write_campaigns(job_directory, [-90 * DAY_MS] * 3)
        minutes = [0, 1] if name == "expired" else []
        produce_minutes(driver, topic, minutes)
        run_until_input(job_directory, 3 + len(minutes), *options)

    queries = {
        "first_rows": format_deduplication(UNITED_TABLES),
        "united": format_deduplication("(SELECT * FROM events UNION ALL SELECT * FROM quiet)"),
    }
    job_directory, topic = prepare_job("future", queries, ["events", "quiet"])
    write_campaigns(job_directory, [days * DAY_MS for days in FUTURE_DAYS])
    produce_minutes(driver, topic, [0], id_=9)
    run_until_input(job_directory, len(FUTURE_DAYS) + 1, *options)

    job_directory, topic = prepare_job("reordered", {"first_rows": format_deduplication("events")})
    sql = (job_directory / "job.sql").read_text()
    for minute, order in enumerate(["watermark", "append"]):
        order_option = f"'scan.order' = '{order}', 'scan.startup.mode'"
        (job_directory / "job.sql").write_text(sql.replace("'scan.startup.mode'", order_option))
        produce_minutes(driver, topic, [minute], append_delay_ms=DAY_MS)
        run_until_input(job_directory, minute + 1, *options)


def record_stamped_job(directory, driver, operator_kind):
    """The file's rows are half a TTL older than the topic's first record."""
    name = f"stamped-{operator_kind}"
    driver.create_topic(f"{name}-events", settings={"retention.ms": -1})
    write_ttl_job(directory / name, {"events": get_topic_options(f"{name}-events")}, {"joined": JOIN})
    write_campaigns(directory / name, [-30 * MINUTE_MS] * 3)
    produce_minutes(driver, f"{name}-events", [0], id_=2)
    run_until_input(directory / name, 4, "--operators", operator_kind)


def record_archive(directory, archive_path, record_function):
    with (
        KafkaCluster(directory / "kafka", settings=BROKER_SETTINGS) as cluster,
        KafkaDriver(cluster.get_bootstrap_servers()) as driver,
    ):
        os.environ[SERVERS_VARIABLE] = cluster.get_bootstrap_servers()
        for operator_kind in OPERATOR_KINDS:
            record_function(directory, driver, operator_kind)
        cluster.brokers[0].stop(signal.SIGTERM)
    with tarfile.open(archive_path, "x:xz") as archive:
        for pattern in ["*/job.sql", "*/campaigns", "*/.lockstep", "*/output", "kafka/node-0"]:
            for path in directory.glob(pattern):
                archive.add(path, path.relative_to(directory))


if __name__ == "__main__":
    for missing_path, function in [(ARCHIVE_PATH, record_jobs), (STAMP_ARCHIVE_PATH, record_stamped_job)]:
        if not missing_path.exists():
            with tempfile.TemporaryDirectory() as temporary_directory:
                record_archive(Path(temporary_directory), missing_path, function)
