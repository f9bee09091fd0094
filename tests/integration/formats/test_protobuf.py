"""Protobuf messages in Kafka."""

import base64
import json
import random

import pytest
from connector_cases import compile_descriptors, prepare_topic_case
from event_jobs import verify_job
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, read_committed_rows, run_lockstep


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
