"""Runs the cases of tests/connector_cases that use Kafka."""

import re
import shutil
import subprocess
import uuid

from lockstep_command import CONNECTOR_CASES_DIRECTORY


def compile_descriptors(directory):
    names = [path.name for path in directory.glob("*.proto")]
    subprocess.run(
        ["protoc", "--include_imports", "--descriptor_set_out=types.desc", *names], cwd=directory, check=True
    )


def prepare_topic_case(name, directory, kafka, driver, monkeypatch):
    """Copies the case to `directory`, and creates its topics."""
    shutil.copytree(CONNECTOR_CASES_DIRECTORY / name, directory, dirs_exist_ok=True)
    prefix = uuid.uuid4().hex[:12]
    monkeypatch.setenv("TOPIC_PREFIX", prefix)
    monkeypatch.setenv("BROKERS", kafka.get_bootstrap_servers())
    for topic in set(re.findall(r"\$\{env:TOPIC_PREFIX}(\w+)", (directory / "job.sql").read_text())):
        driver.create_topic(prefix + topic, 1)
