"""A job that is submitted again reads its certificates and schemas again."""

import json
import signal

import pytest
from cluster_client import start_node, submit_job
from json_server import run_json_server
from kafka_cluster import KafkaCluster, create_certificate
from kafka_driver import KafkaDriver, Message
from kafka_jobs import create_topic, get_table_options, make_messages, read_file_ids, read_file_rows, write_job
from lockstep_command import run_lockstep
from server_process import wait_until


def run_until_rows(directory, row_count):
    submit_job(directory, "job.sql")
    wait_until(lambda: len(read_file_rows(directory)) == row_count, f"{row_count} rows")
    run_lockstep(directory, "stop", "job")


@pytest.mark.xdist_group("resubmission")
def test_resubmitted_job_asks_the_registry_again(kafka, driver, tmp_path):
    def get_schema(*_):
        fields = [{"name": name, "type": "long"} for name in field_names]
        return 200, {"schema": json.dumps({"type": "record", "name": "order", "fields": fields})}

    topic = create_topic(driver)
    columns = "price BIGINT, quantity BIGINT"
    encoded_values = {"price": "\x14", "quantity": "\x04"}
    with run_json_server(get_schema) as url, start_node(tmp_path):
        source = get_table_options(kafka, topic) | {"format": "avro-confluent", "avro-confluent.url": url}
        write_job(tmp_path, source, source_columns=columns, sink_columns=columns)
        # The first resume adds fields to the stored job, which alone makes a node compile it again.
        for index, field_names in enumerate([("price", "quantity"), ("price", "quantity"), ("quantity", "price")]):
            driver.produce(topic, [Message("\0\0\0\0\1" + "".join(encoded_values[name] for name in field_names))])
            run_until_rows(tmp_path, index + 1)
    assert read_file_rows(tmp_path) == [{"price": 10, "quantity": 2}] * 3


@pytest.mark.usefixtures("require_micromamba")
def test_resubmitted_job_reads_its_certificates_again(tmp_path):
    def produce_record(record_id):
        with KafkaDriver(cluster.get_bootstrap_servers()) as driver:
            driver.produce("events", make_messages([record_id]))

    with KafkaCluster(tmp_path / "kafka", is_secured=True) as cluster, start_node(tmp_path):
        options = {
            "properties.security.protocol": "SSL",
            "properties.ssl.truststore.type": "PEM",
            "properties.ssl.truststore.location": cluster.directory / "broker.crt",
            "properties.ssl.keystore.type": "PEM",
            "properties.ssl.keystore.location": cluster.directory / "client.pem",
        }
        write_job(tmp_path, get_table_options(cluster, "events", "SSL") | options)
        for record_id in (1, 2):
            produce_record(record_id)
            run_until_rows(tmp_path, record_id)
        cluster.brokers[0].stop(signal.SIGTERM)
        for name in ("broker", "client"):
            create_certificate(cluster.directory, name)
        cluster.start_all()
        produce_record(3)
        run_until_rows(tmp_path, 3)
    assert read_file_ids(tmp_path) == [1, 2, 3]
