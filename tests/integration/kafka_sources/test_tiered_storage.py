"""A response without a batch, as after a slow read of tiered storage, is no proof of lost input."""

import re
import struct
import time

import pytest
from background_process import RunningJob
from fault_proxies import FETCH, limit_api_versions, run_kafka_proxy
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from kafka_jobs import BOUNDED, create_topic, get_table_options, make_messages, read_file_ids, write_job
from server_process import run_installer, wait_until

pytestmark = pytest.mark.xdist_group("tiered_storage")

LIST_OFFSETS = 2
OFFSET_OUT_OF_RANGE = 1
IDS = list(range(12))
STALLED_OFFSET = 1
# In a Fetch response of version 13 with one partition and no aborted transaction.
ERROR_INDEX = 41
RECORDS_INDEX = 72


@pytest.fixture(scope="module")
def tiered_topic(require_micromamba, tmp_path_factory):
    """Returns a cluster and a topic whose first segment is only in Kafka's LocalTieredStorage."""
    directory = tmp_path_factory.mktemp("tiered")
    version = re.search(r"kafka-([\d.]+)", str(run_installer("install_kafka.sh", "")))[1]
    plugin_directory = run_installer("install_maven_artifact.sh", f"org.apache.kafka:kafka-storage:{version}:jar:test")
    settings = {
        "remote.log.storage.system.enable": "true",
        "remote.log.storage.manager.class.name": "org.apache.kafka.server.log.remote.storage.LocalTieredStorage",
        "remote.log.storage.manager.class.path": f"{plugin_directory}/*",
        "remote.log.metadata.manager.listener.name": "PLAINTEXT",
        "remote.log.manager.task.interval.ms": 200,
        "rlmm.config.remote.log.metadata.topic.replication.factor": 1,
        "rlmm.config.remote.log.metadata.topic.num.partitions": 1,
        "rsm.config.dir": directory,
        "log.retention.check.interval.ms": 200,
        "log.initial.task.delay.ms": 200,
    }
    with KafkaCluster(directory / "kafka", settings=settings) as kafka:
        with KafkaDriver(kafka.get_bootstrap_servers()) as driver:
            settings = {"remote.storage.enable": "true", "segment.bytes": 1 << 20, "local.retention.bytes": 1}
            topic = create_topic(driver, settings=settings)
            driver.produce(topic, make_messages(IDS, padding_size=300_000), {"compression.type": "none"})
        first_segment = kafka.directory / f"node-0/{topic}-0/{0:020}.log"
        wait_until(lambda: not first_segment.exists(), "the deletion of the local segment")
        yield kafka, topic


def read_base_offset(response):
    """Returns None if the Fetch response has no batch."""
    index = next(index for index in range(RECORDS_INDEX, len(response)) if response[index] < 128) + 1
    return struct.unpack_from(">q", response, index)[0] if len(response) > index + 8 else None


def remove_batches(response, error_code):
    body = response[4:ERROR_INDEX] + struct.pack(">h", error_code) + response[ERROR_INDEX + 2 : RECORDS_INDEX]
    body += bytes([1, 0, 0, 0])  # No records, and no tagged fields.
    return struct.pack(">i", len(body)) + body


@pytest.mark.parametrize(
    ("max_versions", "error_code", "expected_warning"),
    [
        ({}, 0, "reads from tiered storage are slow"),
        ({LIST_OFFSETS: 7}, 0, "cannot tell whether that is in tiered storage"),
        ({}, OFFSET_OUT_OF_RANGE, "does not find offset 1 in tiered storage"),
    ],
    ids=["slow-read", "unknown-local-start", "missing-segment-metadata"],
)
def test_job_waits_for_a_remote_offset(max_versions, error_code, expected_warning, tiered_topic, tmp_path):
    kafka, topic = tiered_topic
    is_stalled = True

    def handle_request(api_key, _frame, forward):
        response = limit_api_versions(api_key, forward(), max_versions)
        if api_key != FETCH or not is_stalled or read_base_offset(response) != STALLED_OFFSET:
            return response
        time.sleep(0.1)
        return remove_batches(response, error_code)

    source = get_table_options(kafka, topic, "PROXIED") | BOUNDED | {"scan.startup.mode": "specific-offsets"}
    source["scan.startup.specific-offsets"] = f"partition:0,offset:{STALLED_OFFSET}"
    with run_kafka_proxy(kafka, handle_request), RunningJob(write_job(tmp_path, source)) as job:
        job.wait_until(lambda: expected_warning in job.read_log(), "the warning")
        is_stalled = False
        assert "scan.skip" not in job.wait_for_exit(0)
    assert read_file_ids(tmp_path) == IDS[STALLED_OFFSET:]
