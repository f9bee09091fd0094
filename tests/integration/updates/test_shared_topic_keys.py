"""Two updating queries can write one topic through two declarations exactly if their message keys cannot be equal."""

import json

import pytest
from kafka_driver import Message
from kafka_jobs import BOUNDED, create_topic, format_options, get_table_options
from lockstep_command import REFUSED_STATUS, run_lockstep
from upsert_jobs import get_upsert_options

pytestmark = pytest.mark.xdist_group("shared_topic_keys")
CSV_KEY = {"key.format": "csv"}
PREFIXED_KEY = {"key.fields-prefix": "key_", "value.fields-include": "EXCEPT_KEY"}


def write_job(directory, kafka, driver, declarations):
    """Each declaration has its key's expressions by column name, and its options. Returns the output topic."""
    input_topic, output_topic = create_topic(driver), create_topic(driver)
    driver.produce(input_topic, [Message(json.dumps({"k": key})) for key in (1, 2)])
    sql = f"CREATE TABLE sales (k INT) WITH ({format_options(get_table_options(kafka, input_topic) | BOUNDED)});"
    for index, (key, options) in enumerate(declarations):
        columns = "".join(f"{name} INT, " for name in key)
        sql += f"""
            CREATE TABLE totals{index} ({columns} n BIGINT, PRIMARY KEY ({", ".join(key)}) NOT ENFORCED)
            WITH ({format_options(get_upsert_options(kafka, output_topic) | options)});
            INSERT INTO totals{index} SELECT {", ".join(key.values())}, COUNT(*) FROM sales GROUP BY k;"""
    (directory / "job.sql").write_text(sql)
    return output_topic


@pytest.mark.parametrize(
    "declarations",
    [
        pytest.param([({"buyer": "k"}, {}), ({"seller": "k"}, {})], id="json_names"),
        pytest.param([({"a": "k"}, {}), ({"a": "k", "b": "1"}, {})], id="json_subset"),
        pytest.param([({"a": "k", "b": "1"}, {}), ({"b": "2", "a": "k"}, {})], id="json_constants"),
        pytest.param([({"a": "k", "b": "1"}, CSV_KEY), ({"c": "k", "d": "2"}, CSV_KEY)], id="csv_constants"),
        pytest.param([({"a": "k"}, CSV_KEY), ({"a": "k", "b": "1"}, CSV_KEY)], id="csv_field_counts"),
    ],
)
def test_disjoint_keys_can_share_a_topic(kafka, driver, tmp_path, declarations):
    topic = write_job(tmp_path, kafka, driver, declarations)
    run_lockstep(tmp_path, "run", "job.sql")
    assert len({message.key for message in driver.consume(topic)}) == 4
    run_lockstep(tmp_path, "verify", "job.sql")


@pytest.mark.parametrize(
    "declarations",
    [
        pytest.param([({"a": "k"}, {}), ({"a": "k"}, {})], id="json_names"),
        pytest.param([({"a": "k"}, {}), ({"key_a": "k"}, PREFIXED_KEY)], id="json_prefix"),
        pytest.param([({"buyer": "k"}, CSV_KEY), ({"seller": "k"}, CSV_KEY)], id="csv_names"),
        pytest.param([({"a": "k", "b": "1"}, CSV_KEY), ({"b": "2", "a": "k"}, CSV_KEY)], id="csv_positions"),
    ],
)
def test_keys_that_can_be_equal_are_refused(kafka, driver, tmp_path, declarations):
    write_job(tmp_path, kafka, driver, declarations)
    result = run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS)
    assert "could replace each other's rows" in result.stderr
