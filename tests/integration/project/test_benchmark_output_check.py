"""The sampled check of bench/kafka_output.py replays the overrides of a live job."""

import importlib
import json
import random

import pytest
from lockstep_command import BINARY
from server_process import TOOLS_DIRECTORY

PARTITION_COUNT = 64
SPARSE_PARTITION = 63


@pytest.fixture
def kafka_output(monkeypatch):
    monkeypatch.syspath_prepend(TOOLS_DIRECTORY.parent / "bench")
    return importlib.import_module("kafka_output")


def draw_overrides(first_tick):
    """Returns clock overrides for every busy partition, and idleness for the sparse one."""
    generator = random.Random(1)
    overrides = []

    def add_override(kind, partition, offset, **fields):
        overrides.append(json.dumps({"kind": kind, "table": "bid", "partition": partition, "offset": offset, **fields}))

    for partition in range(SPARSE_PARTITION):
        offsets = sorted(generator.sample(range(1, 2000), 4))
        step = {"tick": first_tick + generator.randrange(100), "index": 0}
        add_override("raise_clock", partition, offsets[0], step=step)
        add_override("shift_timestamps", partition, offsets[1], shift_ms=generator.randrange(3000))
        add_override("ignore_timestamps", partition, offsets[2], offset_count=20)
        add_override("shift_timestamps", partition, offsets[3], shift_ms=0)
    for tick in range(0, 150, 5):
        kind = "idle" if tick % 10 else "active"
        add_override(kind, SPARSE_PARTITION, 0, step={"tick": first_tick + tick, "index": 0})
    return overrides


def test_sample_equals_the_job_only_under_its_clock_overrides(require_micromamba, kafka_output, tmp_path):
    stream = kafka_output.Stream(10_000, 30, seed=5, partition_count=PARTITION_COUNT, measured_sample_divisor=2)
    overrides = draw_overrides(stream.start_ms // kafka_output.TICK_INTERVAL_MS)
    watermarks = dict.fromkeys(kafka_output.SINK_NAMES, 2**63)
    actual = kafka_output.compute_single_node_output(BINARY, tmp_path / "actual", stream, overrides)

    sample = kafka_output.compute_sample_output(BINARY, tmp_path / "sample", stream, overrides)
    assert kafka_output.compare_digests(actual, sample, watermarks, is_sample=True) > 1000

    idleness_overrides = [line for line in overrides if json.loads(line)["partition"] == SPARSE_PARTITION]
    other_sample = kafka_output.compute_sample_output(BINARY, tmp_path / "other", stream, idleness_overrides)
    with pytest.raises(ValueError, match="digests differ"):
        kafka_output.compare_digests(actual, other_sample, watermarks, is_sample=True)
