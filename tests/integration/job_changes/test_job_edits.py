"""Edits of a job that has a checkpoint: what they keep, what they report, and which are refused."""

import json
import shutil
import time

import pytest
from background_process import BackgroundProcess, RunningJob
from cluster_client import start_cluster, submit_job, wait_for_nodes
from event_jobs import START_TIME, verify_job
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options, read_file_rows
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, read_committed_rows, run_lockstep
from server_process import wait_until

WATERMARK = "ts - INTERVAL '1' SECOND"
# The aggregates run behind a combiner, in an ordered operator, and as a rewritten distinct count.
TOTALS = ["SUM(price)", "CAST(SUM(CAST(price AS DOUBLE)) AS INT)", "CAST(COUNT(DISTINCT id) AS INT)"]
COPY_QUERY = "SELECT CAST(ts AS TIMESTAMP(3)), price FROM bid"


def format_total_query(total=TOTALS[0], table="bid"):
    return (
        f"SELECT window_start, {total} FROM TUMBLE(TABLE {table}, DESCRIPTOR(ts), INTERVAL '1' MINUTE) "
        "GROUP BY window_start, window_end"
    )


class BidJob:
    """A job over a topic with one bid of price 1 for each second, so that a whole window has the total 60."""

    def __init__(self, kafka, driver, directory, partition_count=1):
        self.directory = directory
        self._driver = driver
        self._topic = create_topic(driver, partition_count)
        self._next_second = 0
        self.source_options = format_options(get_table_options(kafka, self._topic))
        (directory / "job.sql").write_text(f"""
            CREATE TABLE bid (id INT, price INT, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3),
              WATERMARK FOR ts AS {WATERMARK}) WITH ({self.source_options});
            CREATE TABLE spend (start_time TIMESTAMP(3), total INT) WITH ({format_options(FILE_SINK)});
            INSERT INTO spend {format_total_query()};""")

    def read_sql(self):
        return (self.directory / "job.sql").read_text()

    def replace_sql(self, old_text, new_text):
        assert old_text in self.read_sql()
        (self.directory / "job.sql").write_text(self.read_sql().replace(old_text, new_text))

    def add_query(self, query):
        sink_options = format_options(FILE_SINK | {"path": "output/added"})
        statements = f"CREATE TABLE added (start_time TIMESTAMP(3), total INT) WITH ({sink_options});"
        (self.directory / "job.sql").write_text(f"{self.read_sql()}\n{statements}\nINSERT INTO added {query};")

    def produce_rows(self, rows, partition=0):
        self._driver.produce(self._topic, [Message(json.dumps(row), partition) for row in rows])

    def produce_until(self, end_second):
        start_ms = round(START_TIME.timestamp() * 1000)
        seconds = range(self._next_second, end_second)
        self.produce_rows({"id": second, "price": 1, "ms": start_ms + second * 1000} for second in seconds)
        self._next_second = end_second

    def read_totals(self, sink="results"):
        """Returns (minute, total) for each committed row."""
        rows = map(json.loads, read_committed_rows(self.directory / "output").get(sink, []))
        return sorted((int(row["start_time"][14:16]), row["total"]) for row in rows)

    def run_until_minute(self, minute, *arguments, sink="results"):
        """Returns the log."""
        with RunningJob(self.directory, *arguments) as job:
            job.wait_until(lambda: minute in dict(self.read_totals(sink)), f"a row of minute {minute}")
            job.wait_for_checkpoints(2)
            return job.stop()

    def run_first_minutes(self, *arguments):
        """Leaves the window of minute 2 open."""
        self.produce_until(150)
        self.run_until_minute(1, *arguments)

    def read_refusal(self, *arguments):
        result = run_lockstep(self.directory, "run", "job.sql", *arguments, expected_status=REFUSED_STATUS, timeout=60)
        return result.stderr


@pytest.fixture
def job(kafka, driver, tmp_path):
    return BidJob(kafka, driver, tmp_path)


def list_whole_windows(minutes):
    return [(minute, 60) for minute in minutes]


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_an_unused_source_column_is_no_change(job):
    job.run_first_minutes()
    job.replace_sql("id INT,", "geo STRING, id INT, site ROW<name STRING>,")
    job.produce_until(250)
    job.run_until_minute(3)
    assert job.read_totals() == list_whole_windows(range(4))
    assert "not verifiable" not in verify_job(job.directory)


def test_an_output_column_keeps_the_open_window(job):
    job.run_first_minutes()
    job.replace_sql("total INT", "total INT, currency STRING")
    job.replace_sql("SUM(price)", "SUM(price), 'USD'")
    job.produce_until(250)
    assert "--allow-changes" in job.read_refusal()
    assert "'spend' is edited: its state is kept" in job.run_until_minute(3, "--allow-changes")
    assert job.read_totals() == list_whole_windows(range(4))
    assert [row.get("currency") for row in read_file_rows(job.directory)] == [None, None, "USD", "USD"]


@pytest.mark.parametrize(("total", "operators"), [*((total, "native") for total in TOTALS), (TOTALS[0], "reference")])
def test_a_repaired_time_expression_passes_a_null_time_and_keeps_the_open_window(total, operators, job):
    job.replace_sql("SUM(price)", total)
    job.run_first_minutes("--operators", operators)
    job.produce_rows([{"id": -1, "price": 1}])
    job.produce_until(250)
    run_lockstep(job.directory, "run", "job.sql", "--operators", operators, expected_status=FAILED_STATUS, timeout=60)
    # The division can fail, so the planner evaluates this expression in a transform of its own.
    job.replace_sql("LTZ(ms, 3)", "LTZ(COALESCE(ms, 0) / price, 3)")
    job.run_until_minute(3, "--allow-changes", "--operators", operators)
    assert job.read_totals() == list_whole_windows(range(4))


def test_a_shorter_delay_keeps_state_and_a_later_query_emits_whole_windows(job):
    job.replace_sql(WATERMARK, "ts - INTERVAL '3' MINUTE")
    job.produce_until(330)
    job.run_until_minute(1)
    job.replace_sql("ts - INTERVAL '3' MINUTE", WATERMARK)
    assert "WATERMARK of table 'bid'" in job.run_until_minute(1, "--allow-changes")
    job.add_query(format_total_query())
    job.produce_until(490)
    job.run_until_minute(7, "--allow-changes", sink="added")
    assert job.read_totals() == list_whole_windows(range(8))
    assert job.read_totals("added") == list_whole_windows([6, 7])


@pytest.mark.parametrize(
    "watermark", ["ts - INTERVAL '2' MINUTE - INTERVAL '30' SECOND", "FLOOR(ts TO MINUTE) - INTERVAL '5' SECOND"]
)
@pytest.mark.parametrize("total", TOTALS[:2])
def test_an_added_query_emits_no_partial_window(total, watermark, job):
    job.replace_sql(WATERMARK, watermark)
    job.replace_sql("SUM(price)", total)
    job.produce_until(340)
    job.run_until_minute(1)
    job.add_query(format_total_query(total))
    job.produce_until(700)
    job.run_until_minute(8, "--allow-changes", sink="added")
    assert job.read_totals("added") == job.read_totals()[6:]
    report = verify_job(job.directory)
    assert "added: a change of the job left a gap in the windows that start before" in report
    assert "not verifiable" not in report


def test_a_query_cannot_be_added_if_the_watermark_does_not_bound_the_event_time(job):
    job.replace_sql(WATERMARK, "TO_TIMESTAMP_LTZ(ms - price * 1000, 3) - INTERVAL '1' SECOND")
    job.run_first_minutes()
    job.add_query(format_total_query())
    assert "cannot join a running job" in job.read_refusal("--allow-changes")


@pytest.mark.parametrize("variant", ["new_table", "hint", "first_stateful_query"])
def test_a_changed_query_cannot_repeat_history_in_its_sink(variant, job):
    if variant == "first_stateful_query":
        job.replace_sql(format_total_query(), COPY_QUERY)
    if variant == "hint":  # This query keeps the table, so the hint declares another.
        job.add_query(format_total_query("MAX(id)"))
    job.run_first_minutes()
    if variant == "first_stateful_query":
        ranked_bids = "(SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY ts) AS row_num FROM bid)"
        job.replace_sql("FROM bid", f"FROM {ranked_bids} WHERE row_num = 1")
    else:
        hinted_view = "VIEW other AS SELECT * FROM bid /*+ OPTIONS('scan.fetch-interval' = '50 ms') */"
        declaration = hinted_view if variant == "hint" else "TABLE other LIKE bid"
        job.replace_sql("INSERT INTO spend", f"CREATE {declaration}; INSERT INTO spend")
        job.replace_sql(format_total_query(), format_total_query(table="other"))
    assert "repeat results that an earlier query has written to 'spend'" in job.read_refusal("--allow-changes")


@pytest.mark.parametrize("variant", ["window", "union", "later_window", "later_copy"])
def test_a_query_cannot_repeat_rows_of_a_stateless_query_that_was_ahead(variant, kafka, driver, tmp_path):
    job = BidJob(kafka, driver, tmp_path, partition_count=2)
    job.replace_sql(STARTUP_MODE, f"'scan.order' = 'watermark', {STARTUP_MODE}")
    job.add_query(COPY_QUERY)
    copy_statement = f"INSERT INTO added {COPY_QUERY};"
    job.replace_sql(copy_statement, f"INSERT INTO added {format_total_query('MAX(id)')}; {copy_statement}")
    if variant == "union":  # Another stateless query shares the positions of the union's stateless branch.
        union_statement = f"INSERT INTO added {COPY_QUERY} UNION ALL {format_total_query('MIN(id)')};"
        job.replace_sql(copy_statement, f"{union_statement} INSERT INTO spend {COPY_QUERY} WHERE id < -1;")
        copy_statement = union_statement
    # The watermark of partition 1 stops the ordered reading of partition 0 in minute 2.
    job.produce_rows([{"id": -1, "price": 1, "ms": round(START_TIME.timestamp() + 130) * 1000}], partition=1)
    job.produce_until(250)
    with RunningJob(job.directory) as process:
        process.wait_until(lambda: len(job.read_totals()) == 2 and (4, 1) in job.read_totals("added"), "both outputs")
        process.stop()
    job.replace_sql(copy_statement, "-- removed")
    if variant.startswith("later"):
        job.run_until_minute(1, "--allow-changes")
    query = COPY_QUERY if variant == "later_copy" else format_total_query()
    job.replace_sql("-- removed", f"INSERT INTO added {query};")
    assert "repeat results that an earlier query has written to 'added'" in job.read_refusal("--dry-run")
    assert "no watermark of table 'bid'" in job.read_refusal("--allow-changes")


def test_a_window_replaces_a_stateless_query_that_is_not_ahead(job):
    job.add_query(COPY_QUERY)
    job.produce_until(122)  # The last row closes the window of minute 1.
    job.run_until_minute(1)
    job.run_until_minute(2, sink="added")
    copied_rows = job.read_totals("added")
    job.replace_sql(COPY_QUERY, format_total_query())
    job.produce_until(250)
    job.run_until_minute(3, "--allow-changes", sink="added")
    assert job.read_totals("added") == copied_rows + list_whole_windows([3])


@pytest.mark.parametrize("variant", ["query", "sink", "savepoint"])
def test_a_change_that_fails_to_start_is_undone(variant, job):
    job.run_first_minutes()
    original_sql = job.read_sql()
    if variant == "sink":
        job.replace_sql("output/results", "job.sql/not-a-directory")
    else:
        job.replace_sql("SUM(price)", "SUM(price / (id - 150))")
    job.produce_until(250)
    arguments = ["run", "job.sql", "--allow-changes", "--checkpoint-interval", "1h"]
    run_lockstep(job.directory, *arguments, expected_status=FAILED_STATUS, timeout=120)
    job.replace_sql(job.read_sql(), original_sql)
    if variant == "savepoint":
        run_lockstep(job.directory, "savepoint", "create", "saved")
        shutil.rmtree(job.directory / ".lockstep")
    job.run_until_minute(3, "--from-savepoint", "saved")
    assert job.read_totals() == list_whole_windows(range(4))
    assert "not verifiable" not in verify_job(job.directory)


def test_a_dry_run_stores_nothing_and_prints_what_the_change_prints(job):
    job.run_first_minutes()
    job.replace_sql("SUM(price)", "SUM(price * 2)")
    job.add_query(COPY_QUERY)
    files = read_files(job.directory)
    report = run_lockstep(job.directory, "run", "job.sql", "--dry-run", timeout=60).stdout.splitlines()[:-1]
    assert read_files(job.directory) == files
    gap_text = (
        "the sink's completeness marker stays before the gap until its table has "
        "'sink.gaps.acknowledged-until' = '2024-01-01 00:02:29.001'"
    )
    assert report == [
        "The query of 'spend' is replaced: its state is discarded, with its open windows; "
        f"it emits no window that starts before 2024-01-01 00:02:29.001; {gap_text}.",
        f"The query of 'added' is added: it starts at the job's positions; {gap_text}.",
    ]
    job.produce_until(250)
    assert "\n".join(report) in job.run_until_minute(3, "--allow-changes")
    assert job.read_totals() == [(0, 60), (1, 60), (3, 120)]


def test_markers_pass_the_gap_of_a_replaced_query_or_a_moved_sink_only_once_it_is_acknowledged(job, kafka, driver):
    topic = create_topic(driver)
    job.add_query(format_total_query("MAX(price)"))
    job.replace_sql(format_options(FILE_SINK), format_options(get_table_options(kafka, topic)))
    job.produce_until(150)
    job.run_until_minute(1, sink="added")

    def read_markers(directory_name):
        values = [json.loads(message.value) for message in driver.consume(f"_lockstep.{topic}") if message.value]
        path = max((job.directory / "output" / directory_name / "_lockstep").glob("complete-*"))
        return [value for value in values if "watermark" in (value or {})][-1], json.loads(path.read_text())

    kafka_marker, file_marker = read_markers("added")
    assert "gaps" not in kafka_marker | file_marker
    watermark = kafka_marker["watermark"]
    job.replace_sql("SUM(price)", "SUM(price * 2)")
    job.replace_sql("output/added", "output/moved")
    job.produce_until(250)
    job.run_until_minute(3, "--allow-changes", sink="moved")
    job.produce_until(310)
    job.run_until_minute(4, sink="moved")
    kafka_marker, file_marker = read_markers("moved")
    gap = {"after_watermark": watermark, "until_window_start": watermark + 1001, "acknowledged": False}
    assert (kafka_marker["watermark"], kafka_marker["gaps"]) == (watermark, [gap])
    assert (file_marker["watermark"], file_marker["gaps"]) == (-(2**63), [gap | {"after_watermark": None}])
    assert kafka_marker["output_watermark"] == file_marker["output_watermark"] == watermark + 160_000

    def resume_with_acknowledgement(time):
        sql = job.read_sql()
        job.replace_sql("total INT) WITH (", f"total INT) WITH ('sink.gaps.acknowledged-until' = '{time}', ")
        job.run_until_minute(4, sink="moved")
        (job.directory / "job.sql").write_text(sql)
        return [marker["watermark"] for marker in read_markers("moved")]

    assert resume_with_acknowledgement("2024-01-01 00:02:29") == [watermark, -(2**63)]
    assert resume_with_acknowledgement("2024-01-01 00:02:29.001") == [watermark + 160_000] * 2
    job.produce_until(320)
    assert resume_with_acknowledgement("2024-01-01") == [watermark + 160_000] * 2
    job.replace_sql("total INT) WITH (", "total INT) WITH ('sink.gaps.acknowledged-until' = 'today', ")
    assert "expected a local time" in job.read_refusal()


@pytest.mark.parametrize(("trigger", "delay"), [("partition-time", "1 min"), ("process-time", "0 s")])
def test_success_files_wait_for_the_acknowledgement_of_a_gap(job, trigger, delay):
    options = {
        "sink.partition-commit.policy.kind": "success-file",
        "sink.partition-commit.trigger": trigger,
        "sink.partition-commit.delay": delay,
        "partition.time-extractor.timestamp-pattern": "2024-01-01 00:$mm:00",
    }
    job.replace_sql("total INT) WITH (", f"total INT, mm STRING) PARTITIONED BY (mm) WITH ({format_options(options)}, ")
    job.replace_sql("SUM(price)", "SUM(price), DATE_FORMAT(window_start, 'mm')")

    def list_committed_partitions():
        return sorted(path.parent.name for path in job.directory.glob("output/results/*/_SUCCESS"))

    job.run_first_minutes()
    job.replace_sql("SUM(price)", "SUM(price * 2)")
    job.produce_until(250)
    assert "has left a gap in 'spend'" in job.run_until_minute(3, "--allow-changes")
    assert list_committed_partitions() == ["mm=00", "mm=01"]
    job.replace_sql("(mm) WITH (", "(mm) WITH ('sink.gaps.acknowledged-until' = '2024-01-01 00:03:00', ")
    job.run_until_minute(3)
    assert list_committed_partitions() == ["mm=00", "mm=01", "mm=03"]


def test_a_sink_that_is_added_again_keeps_its_earlier_gap(job):
    job.run_first_minutes()
    job.add_query(format_total_query())
    job.produce_until(190)
    job.run_until_minute(2, "--allow-changes")
    job.replace_sql("INSERT INTO added", "-- INSERT INTO added")
    job.run_until_minute(2, "--allow-changes")
    job.replace_sql("-- INSERT INTO added", "INSERT INTO added")
    job.produce_until(310)
    job.run_until_minute(4, "--allow-changes", sink="added")
    marker = json.loads(max(job.directory.glob("output/added/_lockstep/complete-*")).read_text())
    assert job.read_totals("added") == list_whole_windows([4])
    assert marker["watermark"] < START_TIME.timestamp() * 1000 < marker["output_watermark"]


def test_the_client_of_a_cluster_is_told_what_is_discarded(job):
    job.produce_until(150)
    with start_cluster(job.directory, 2):
        wait_for_nodes(job.directory, 2)
        submit_job(job.directory, "job.sql")
        wait_until(lambda: len(job.read_totals()) == 2, "two windows")
        job.replace_sql("price INT", "price SMALLINT")
        expected_text = "'spend' is replaced: its state is discarded"
        assert expected_text in submit_job(job.directory, "job.sql", "--dry-run").stdout
        run_lockstep(job.directory, "stop", "job")
        assert expected_text in submit_job(job.directory, "job.sql", "--allow-changes").stdout


def test_a_renamed_sink_keeps_its_state_and_its_destination(job):
    job.run_first_minutes()
    job.replace_sql("spend", "invoices")
    job.produce_until(250)
    job.run_until_minute(3, "--allow-changes")
    assert job.read_totals() == list_whole_windows(range(4))


STARTUP_MODE = "'scan.startup.mode'"
STOP_OFFSET = "'scan.bounded.mode' = 'specific-offsets', 'scan.bounded.specific-offsets' = 'partition:0,offset:200', "


@pytest.mark.parametrize(("old_options", "new_options"), [("", STOP_OFFSET), (STOP_OFFSET, "")], ids=["add", "remove"])
@pytest.mark.parametrize("order", ["append", "watermark"])
def test_the_bounded_mode_is_fixed(order, old_options, new_options, job):
    job.replace_sql(STARTUP_MODE, f"'scan.order' = '{order}', {old_options}{STARTUP_MODE}")
    # In append order, a bounded table ends its last step only at its stop offset, so the input spans two ticks.
    job.produce_until(140)
    time.sleep(0.2)
    job.run_first_minutes()
    job.replace_sql(old_options + STARTUP_MODE, new_options + STARTUP_MODE)
    assert "option 'scan.bounded.mode' of table 'bid' cannot change" in job.read_refusal("--allow-changes")


def test_the_format_and_the_transactional_id_prefix_of_a_sink_are_fixed(job, kafka, driver):
    job.add_query(format_total_query())
    kafka_sink = get_table_options(kafka, create_topic(driver)) | {"sink.transactional-id-prefix": "v1"}
    job.replace_sql(format_options(FILE_SINK | {"path": "output/added"}), format_options(kafka_sink))
    job.run_first_minutes()
    job.replace_sql("'v1'", "'v2'")
    assert "'sink.transactional-id-prefix' of table 'added' cannot change" in job.read_refusal("--allow-changes")
    job.replace_sql(format_options(FILE_SINK), format_options(FILE_SINK | {"format": "csv"}))
    assert "option 'format' of table 'spend' cannot change" in job.read_refusal("--allow-changes")


def test_only_an_option_that_changes_results_needs_the_flag(job):
    job.run_first_minutes()
    job.replace_sql(STARTUP_MODE, "'scan.fetch-interval' = '50 ms', " + STARTUP_MODE)
    job.run_until_minute(1)
    job.replace_sql("'path'", "'json.timestamp-format.standard' = 'ISO-8601', 'path'")
    assert "option 'json.timestamp-format.standard' of table 'spend' has changed" in job.read_refusal()
    job.produce_until(250)
    job.run_until_minute(3, "--allow-changes")
    assert job.read_totals() == list_whole_windows(range(4))


def test_relative_paths_move_only_together_with_the_store(job, tmp_path_factory):
    job.run_first_minutes()
    store = job.directory / ".lockstep"
    job.directory = shutil.copytree(job.directory, tmp_path_factory.mktemp("moved") / "job")
    assert "where the job was started" in job.read_refusal("--store", store, "--allow-changes")
    job.produce_until(250)
    job.run_until_minute(3)
    assert job.read_totals() == list_whole_windows(range(4))


@pytest.mark.parametrize(("variable", "zone"), [("TZDIR", "Mexico_City"), ("TZDIR", "Bogota"), ("NULL_TEXT", "Bogota")])
def test_a_node_with_another_environment_is_refused(variable, zone, tmp_path):
    zone_directory = shutil.copytree("/usr/share/zoneinfo/America", tmp_path / "zones" / "America")
    shutil.copy(zone_directory / "Chicago", zone_directory / zone)
    (tmp_path / "input.csv").write_text("1,none\n")
    (tmp_path / "job.sql").write_text(f"""
        SET 'table.local-time-zone' = 'America/Mexico_City';
        CREATE TABLE bid (id INT, deal STRING) WITH (
          'connector' = 'filesystem', 'path' = 'input.csv', 'format' = 'csv',
          'csv.null-literal' = '${{env:NULL_TEXT}}');
        CREATE TABLE results WITH ({format_options(FILE_SINK)})
          AS SELECT id, CONVERT_TZ(deal, 'UTC', 'America/Bogota') AS deal FROM bid;""")
    environment = {"NULL_TEXT": "none"}
    other_environment = environment | {variable: str(tmp_path / "zones")}
    with (
        BackgroundProcess(tmp_path, "node", "--parallelism", 1, environment=environment),
        BackgroundProcess(tmp_path, "node", "--parallelism", 1, environment=other_environment),
    ):
        wait_for_nodes(tmp_path, 2)
        error = submit_job(tmp_path, "job.sql", "--wait", expected_status=FAILED_STATUS).stderr
    assert (
        f"entry for 'America/{zone}'" if variable == "TZDIR" else "option 'csv.null-literal' of table 'bid'"
    ) in error
    assert read_file_rows(tmp_path) == []


@pytest.mark.parametrize("aggregate", ["COUNT(*)", "CAST(SUM(x) AS BIGINT)"])
def test_a_dotted_column_and_a_nested_field_are_different_keys(aggregate, tmp_path):
    rows = [{"user.id": "flat", "user": {"id": key}, "x": 1, "ts": "2024-01-01 00:00:00"} for key in "ab"]
    (tmp_path / "input.json").write_text("".join(json.dumps(row) + "\n" for row in rows))
    inserts = "".join(
        f"""CREATE VIEW view{index} AS SELECT {key} AS k, x, ts FROM t;
        INSERT INTO results SELECT k, {aggregate} FROM TUMBLE(TABLE view{index}, DESCRIPTOR(ts), INTERVAL '1' MINUTE)
        GROUP BY window_start, window_end, k;"""
        for index, key in enumerate(["`user.id`", "t.`user`.id"])
    )
    (tmp_path / "job.sql").write_text(f"""
        CREATE TABLE t (`user.id` STRING, `user` ROW<id STRING>, x DOUBLE, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
          WITH ('connector' = 'filesystem', 'path' = 'input.json', 'format' = 'json');
        CREATE TABLE results (k STRING, n BIGINT) WITH ({format_options(FILE_SINK)});
        {inserts}""")
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_file_rows(tmp_path) == [{"k": "a", "n": 1}, {"k": "b", "n": 1}, {"k": "flat", "n": 2}]
