"""A move of a sink that would lose or repeat rows is refused, and the advised edit keeps the state."""

import json

import pytest
from background_process import RunningJob
from event_jobs import ObservedJob
from kafka_driver import Message
from kafka_jobs import create_topic, format_options, get_table_options
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, run_lockstep
from upsert_jobs import get_upsert_options

pytestmark = pytest.mark.xdist_group("refused_moves")
SKIP_SETTING = "SET 'lockstep.skip.failing-results' = 'true';"
FAILING_KEY = 82616  # The rewrite of 100,000 keys reaches it last.


def write_totals_job(directory, kafka, input_topic, sinks, settings=""):
    """`sinks` has the topic and the expression of each sink."""
    sql = (
        f"{settings} CREATE TABLE events (k INT, v INT) WITH ({format_options(get_table_options(kafka, input_topic))});"
    )
    for index, (topic, expression) in enumerate(sinks):
        sql += f"""
            CREATE TABLE totals_{index} (k INT, v INT, PRIMARY KEY (k) NOT ENFORCED)
            WITH ({format_options(get_upsert_options(kafka, topic))});
            INSERT INTO totals_{index} SELECT k, {expression} FROM events GROUP BY k;"""
    (directory / "job.sql").write_text(sql)


def produce_events(driver, topic, events):
    driver.produce(topic, [Message(json.dumps({"k": key, "v": value})) for key, value in events])


def read_rows(driver, topic):
    rows = (json.loads(message.value) for message in driver.consume(topic))
    return [(row["k"], row["v"]) for row in rows]


def run_until_table(directory, driver, topic, expected_table):
    with RunningJob(directory, "--allow-changes") as job:
        job.wait_until(lambda: dict(read_rows(driver, topic)) == expected_table, "the rows of all keys")
        job.stop()


def run_until_error(directory, expected_status):
    return run_lockstep(directory, "run", "job.sql", "--allow-changes", expected_status=expected_status).stderr


@pytest.mark.parametrize("has_zero_sum", [False, True], ids=["valid", "failing"])
def test_a_sink_moves_only_without_skipped_results(kafka, driver, tmp_path, has_zero_sum):
    input_topic, old_topic, new_topic = (create_topic(driver) for _ in range(3))
    produce_events(driver, input_topic, [(1, 5), (1, -5 if has_zero_sum else 1), (2, 1)])
    write_totals_job(tmp_path, kafka, input_topic, [(old_topic, "600 / SUM(v)")], SKIP_SETTING)
    run_until_table(tmp_path, driver, old_topic, {1: 120 if has_zero_sum else 100, 2: 600})

    write_totals_job(tmp_path, kafka, input_topic, [(new_topic, "600 / SUM(v)")], SKIP_SETTING)
    assert "Move the sink without that setting" in run_until_error(tmp_path, REFUSED_STATUS)
    write_totals_job(tmp_path, kafka, input_topic, [(new_topic, "600 / SUM(v)")])
    if has_zero_sum:
        assert "by zero" in run_until_error(tmp_path, FAILED_STATUS)
        write_totals_job(tmp_path, kafka, input_topic, [(new_topic, "600 / SUM(v)")], SKIP_SETTING)
        assert "Move the sink without that setting" in run_until_error(tmp_path, REFUSED_STATUS)
        write_totals_job(tmp_path, kafka, input_topic, [(new_topic, "600 / NULLIF(SUM(v), 0)")])
    run_until_table(tmp_path, driver, new_topic, {1: None if has_zero_sum else 100, 2: 600})


@pytest.mark.parametrize("shares_operator", [False, True], ids=["separate", "shared"])
def test_a_move_repeats_no_row_in_another_sink(kafka, driver, tmp_path, shares_operator):
    input_topic, *topics = (create_topic(driver) for _ in range(5))
    table = dict.fromkeys(range(100), 1)
    produce_events(driver, input_topic, table.items())

    def write_version(first_topic, second_topic):
        sinks = [(first_topic, "SUM(v)" if shares_operator else "MAX(v)"), (second_topic, "SUM(v)")]
        write_totals_job(tmp_path, kafka, input_topic, sinks)

    write_version(topics[0], topics[1])
    run_until_table(tmp_path, driver, topics[1], table)
    write_version(topics[0], topics[3])
    if shares_operator:
        assert "Give both tables a new destination" in run_until_error(tmp_path, REFUSED_STATUS)
        write_version(topics[2], topics[3])
    run_until_table(tmp_path, driver, topics[3], table)
    for topic in topics if shares_operator else [topics[0], topics[3]]:
        assert sorted(read_rows(driver, topic)) == list(table.items())


def test_skipped_results_are_refused_until_the_rewrite_is_complete(kafka, driver, tmp_path):
    """Checkpoints usually precede the key that fails the rewrite. If none does, the move itself is refused again."""
    input_topic, old_topic, new_topic = (create_topic(driver) for _ in range(3))
    table = dict.fromkeys(range(100_000), 600)
    produce_events(driver, input_topic, [*((key, 1) for key in table), (FAILING_KEY, -1)])
    write_totals_job(tmp_path, kafka, input_topic, [(old_topic, "600 / SUM(v)")], SKIP_SETTING)
    with ObservedJob(tmp_path, "--parallelism", 1) as job:
        job.wait_for_input(len(table) + 1)
        job.stop()

    write_totals_job(tmp_path, kafka, input_topic, [(new_topic, "600 / SUM(v)")])
    options = ["--allow-changes", "--parallelism", 1, "--batch-size", 1, "--checkpoint-interval", "1ms"]
    assert "by zero" in run_lockstep(tmp_path, "run", "job.sql", *options, expected_status=FAILED_STATUS).stderr
    write_totals_job(tmp_path, kafka, input_topic, [(new_topic, "600 / SUM(v)")], SKIP_SETTING)
    error = run_lockstep(tmp_path, "run", "job.sql", "--dry-run", expected_status=REFUSED_STATUS).stderr
    assert "Move the sink without that setting" in error
    write_totals_job(tmp_path, kafka, input_topic, [(new_topic, "600 / NULLIF(SUM(v), 0)")])
    run_until_table(tmp_path, driver, new_topic, table | {FAILING_KEY: None})
    write_totals_job(tmp_path, kafka, input_topic, [(new_topic, "600 / NULLIF(SUM(v), 0)")], SKIP_SETTING)
    run_lockstep(tmp_path, "run", "job.sql", "--dry-run")


@pytest.mark.parametrize(
    ("columns", "expression", "expected_table"),
    [("k INT, v BIGINT", "SUM(v)", {1: 6, 2: 3}), ("k INT, v INT", "10 * SUM(v)", {1: 60, 2: 30})],
    ids=["wider_column", "other_expression"],
)
def test_a_moved_sink_gets_every_key_with_the_new_expressions(
    columns, expression, expected_table, kafka, driver, tmp_path
):
    input_topic, old_topic, new_topic = (create_topic(driver) for _ in range(3))
    produce_events(driver, input_topic, [(1, 5), (1, 1), (2, 1)])
    write_totals_job(tmp_path, kafka, input_topic, [(old_topic, "SUM(v)")])
    run_until_table(tmp_path, driver, old_topic, {1: 6, 2: 1})
    produce_events(driver, input_topic, [(2, 2)])

    def write_version(topic):
        write_totals_job(tmp_path, kafka, input_topic, [(topic, expression)])
        path = tmp_path / "job.sql"
        path.write_text(path.read_text().replace("totals_0 (k INT, v INT", f"totals_0 ({columns}"))

    write_version(old_topic)
    assert "this query updates its results" in run_until_error(tmp_path, REFUSED_STATUS)
    write_version(new_topic)
    run_until_table(tmp_path, driver, new_topic, expected_table)
