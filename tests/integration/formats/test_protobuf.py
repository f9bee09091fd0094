"""Protobuf messages in Kafka."""

import base64
import json
import random

import pytest
from background_process import RunningJob
from connector_cases import compile_descriptors, prepare_topic_case
from event_jobs import verify_job
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, get_table_options, read_file_rows, run_job, write_job
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, read_committed_rows, run_lockstep

CHARGE_PROTO = """syntax = "proto2";
    enum State { OPEN = 0; PAID = 1; }
    message Part { optional int32 size = 1 [default = 3]; }
    message Charge { optional int32 id = 1; optional State state = 2; map<string, Part> parts = 3; }"""
CHARGE_COLUMNS = "id INT, state STRING, parts MAP<STRING, ROW<size INT>>"
CHARGE_FORMAT = {
    "format": "protobuf",
    "protobuf.descriptor-file": "types.desc",
    "protobuf.message-class-name": "Charge",
}


@pytest.fixture
def case_directory(tmp_path, kafka, driver, monkeypatch):
    prepare_topic_case("protobuf_messages", tmp_path, kafka, driver, monkeypatch)
    compile_descriptors(tmp_path)
    return tmp_path


def replace_sql(directory, old_text, new_text):
    (directory / "job.sql").write_text((directory / "job.sql").read_text().replace(old_text, new_text, 1))


@pytest.mark.parametrize("command", [["reference"], ["run", "--nodes", 2, "--parallelism", 2]])
def test_rows_and_bytes_are_those_of_flink(case_directory, command):
    run_lockstep(case_directory, "reference", "load.sql")
    run_lockstep(case_directory, *command, "job.sql")
    run_lockstep(case_directory, "reference", "dump.sql")
    expected_rows = read_committed_rows(case_directory / "expected")
    assert len(expected_rows) == 6
    assert read_committed_rows(case_directory / "output") == expected_rows


def test_columnar_decoder_equals_the_library_on_mutated_messages(case_directory):
    generator = random.Random(1)
    for path in case_directory.glob("input/*/part-0"):
        messages = [base64.b64decode(json.loads(line)["message"] or "") for line in path.read_text().splitlines()]
        with path.open("w") as file:
            for _ in range(20000):
                message = bytearray(b"".join(generator.choices(messages, k=generator.choice([1, 1, 2]))))
                for _ in range(generator.randrange(3)):
                    index = generator.randrange(len(message) + 1)
                    message[index : index + generator.randrange(2)] = generator.randbytes(generator.choice([0, 1, 1]))
                print(json.dumps({"message": base64.b64encode(message).decode()}), file=file)
    run_lockstep(case_directory, "reference", "load.sql")
    run_lockstep(case_directory, "run", "job.sql", "--parallelism", 2)
    assert len(set(read_committed_rows(case_directory / "output")["read_orders"])) > 500
    verify_job(case_directory)


def test_truncated_message_is_named(case_directory):
    run_lockstep(case_directory, "reference", "load.sql")
    replace_sql(case_directory, "errors' = 'true'", "errors' = 'false'")
    message = run_lockstep(case_directory, "run", "job.sql", "--parallelism", 2, expected_status=FAILED_STATUS).stderr
    assert "partition 0, offset 6" in message
    assert "no Protobuf message of the type shop.Order: it is truncated" in message


def test_wrong_schema_is_refused(case_directory):
    sql = (case_directory / "job.sql").read_text()
    for old_text, new_text, expected_message in [
        ("types.desc", "absent.desc", "No such file"),
        ("types.desc", "order.proto", "write it with protoc"),
        ("$Order", "$Bill", "has no such message"),
        ("score DOUBLE", "scores DOUBLE", "the message shop.Order has no such field"),
        ("quantity INT", "quantity BIGINT", "BIGINT for the field shop.Order.quantity, which needs INT"),
        ("codes ARRAY<BIGINT>", "codes BIGINT", "which needs ARRAY"),
    ]:
        (case_directory / "job.sql").write_text(sql.replace(old_text, new_text))
        result = run_lockstep(case_directory, "explain", "job.sql", expected_status=REFUSED_STATUS)
        assert expected_message in result.stderr


def write_charge_descriptor(directory, old_text="", new_text=""):
    (directory / "charge.proto").write_text(CHARGE_PROTO.replace(old_text, new_text))
    compile_descriptors(directory)


def test_changed_encoding_of_a_source_needs_allow_changes(tmp_path, kafka, driver):
    topic = create_topic(driver)
    write_job(tmp_path, get_table_options(kafka, topic) | CHARGE_FORMAT, FILE_SINK, CHARGE_COLUMNS, CHARGE_COLUMNS)

    def consume_charge(charge_id, *options):
        driver.produce(topic, [Message(bytes([0x08, charge_id, 0x10, 1]).decode())])
        with RunningJob(tmp_path, *options) as job:
            job.wait_until(lambda: len(read_file_rows(tmp_path)) == charge_id, "the charge")
            job.stop()

    write_charge_descriptor(tmp_path)
    consume_charge(1)
    for old_text, new_text in [
        ("id = 1", "id = 9"),
        ("int32 id", "sint32 id"),
        ("PAID", "SETTLED"),
        ("size = 1", "size = 2"),
        ("default = 3", "default = 4"),
        ("optional int32 id = 1; optional State state = 2;", "oneof choice { int32 id = 1; State state = 2; }"),
    ]:
        write_charge_descriptor(tmp_path, old_text, new_text)
        for command in ("verify", "run"):
            result = run_lockstep(tmp_path, command, "job.sql", expected_status=REFUSED_STATUS)
            assert "the column layout of table 'events' has changed" in result.stderr

    write_charge_descriptor(tmp_path, "parts = 3;", "parts = 3; optional string note = 4;")
    consume_charge(2)
    verify_job(tmp_path)
    write_charge_descriptor(tmp_path, "PAID", "SETTLED")
    consume_charge(3, "--allow-changes")
    assert {row["id"]: row["state"] for row in read_file_rows(tmp_path)} == {1: "PAID", 2: "PAID", 3: "SETTLED"}


def test_changed_encoding_of_a_sink_is_refused(tmp_path, kafka, driver):
    sink = get_table_options(kafka, create_topic(driver)) | CHARGE_FORMAT
    write_charge_descriptor(tmp_path)
    run_job(write_job(tmp_path, {"connector": "datagen", "number-of-rows": 3}, sink))
    verify_job(tmp_path)
    write_charge_descriptor(tmp_path, "id = 1", "id = 9")
    assert "the column layout of table 'results' has changed" in run_job(tmp_path, REFUSED_STATUS).stderr


@pytest.mark.parametrize("command", ["reference", "run"])
def test_map_with_only_unknown_enum_numbers_is_null(tmp_path, kafka, driver, command):
    topic = create_topic(driver)
    write_charge_descriptor(tmp_path, "map<string, Part>", "map<string, State>")
    payloads = [bytes([0x08, state, 0x1A, 5, 0x0A, 1, ord("a"), 0x10, state]) for state in (1, 2)]
    driver.produce(topic, [Message(payload.decode()) for payload in payloads])
    source = get_table_options(kafka, topic) | CHARGE_FORMAT | {"scan.bounded.mode": "latest-offset"}
    columns = "id INT, parts MAP<STRING, STRING>"
    run_lockstep(write_job(tmp_path, source, FILE_SINK, columns, columns), command, "job.sql")
    assert {row["id"]: row["parts"] for row in read_file_rows(tmp_path)} == {1: {"a": "PAID"}, 2: None}
