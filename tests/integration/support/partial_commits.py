"""Leaves a sink's transaction committed in only some of its partitions."""

import contextlib
import struct
from types import SimpleNamespace

from background_process import RunningJob
from fault_proxies import END_TRANSACTION, run_kafka_proxy, send_kafka_request
from kafka_jobs import BOUNDED, create_topic, get_table_options, make_messages, run_job, write_job

WRITE_TRANSACTION_MARKERS = 27
ROW_COUNT = 600
MARKER = "marker"  # Stands for the marker topic among partition numbers.


def write_keyed_job(kafka, driver, directory, codec="none"):
    """Returns the output topic of a job whose one transaction writes several batches to each of 3 partitions."""
    topic, output_topic = create_topic(driver), create_topic(driver, 3)
    driver.produce(topic, make_messages(range(ROW_COUNT)))
    sink = get_table_options(kafka, output_topic, "PROXIED") | {
        "key.format": "json",
        "key.fields": "id",
        "properties.max.request.size": 1000,
        "properties.compression.type": codec,
    }
    write_job(directory, get_table_options(kafka, topic) | BOUNDED, sink)
    return output_topic


def kill_job_at_commit(kafka, directory, *arguments):
    """Runs the job up to its first commit of rows. Returns the coordinator's index and the request, which is unsent."""
    requests = []

    def hold_commit(broker_index, api_key, frame, forward):
        if api_key != END_TRANSACTION or b"-complete" in frame:
            return forward()
        requests.append((broker_index, frame))
        return None

    with run_proxies(kafka, hold_commit), RunningJob(directory, *arguments) as job:
        job.wait_until(lambda: requests, "the commit request")
    return requests[0]


@contextlib.contextmanager
def run_proxies(kafka, handle_request):
    with contextlib.ExitStack() as stack:
        for index, ports in enumerate(kafka.ports):
            broker = SimpleNamespace(ports=[ports])
            stack.enter_context(run_kafka_proxy(broker, lambda *request, index=index: handle_request(index, *request)))
        yield


def commit_partitions(kafka, commit_frame, output_topic, partitions):
    """Writes the commit of the transaction of `commit_frame` to `partitions`, as a deposed coordinator does."""
    producer_identity = commit_frame[-12:-2]
    for partition in partitions:
        topic, partition_index = (f"_lockstep.{output_topic}", 0) if partition == MARKER else (output_topic, partition)
        request = struct.pack(">hhihb", WRITE_TRANSACTION_MARKERS, 1, 0, 0, 0)
        request += b"\x02" + producer_identity + b"\x01\x02" + bytes([len(topic) + 1]) + topic.encode()
        request += struct.pack(">bibibb", 2, partition_index, 0, 0, 0, 0)
        response = send_kafka_request(kafka.ports[0]["PLAINTEXT"], struct.pack(">i", len(request)) + request)
        assert response[-6:-4] == b"\0\0", "the broker has refused the commit"


def finish_job(kafka, directory):
    with run_proxies(kafka, lambda _index, _api_key, _frame, forward: forward()):
        run_job(directory)
