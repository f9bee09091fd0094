"""Updating operators are right with more state than memory, through kills and changes of the parallelism."""

import json
import random

from background_process import RunningJob
from lockstep_command import run_lockstep

JOB = """
CREATE TABLE bids (k INT, v STRING) WITH ('connector' = 'filesystem', 'path' = 'input', 'format' = 'json');
CREATE TABLE results (name STRING, k INT, n BIGINT, v STRING) WITH ('connector' = 'print');
INSERT INTO results SELECT 'values', MOD(k, 2), 0, CAST(COUNT(DISTINCT v) AS STRING) FROM bids GROUP BY MOD(k, 2);
INSERT INTO results SELECT 'least', k, 0, CAST(COUNT(*) AS STRING) || MIN(v) FROM bids GROUP BY k;
INSERT INTO results SELECT 'top', k, n, v
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY v) AS n FROM bids) WHERE n <= 2;
"""


def test_state_beyond_the_memory_limit_survives_kills(tmp_path):
    generator = random.Random(1)
    bids = [(int(40_000 ** generator.random()), f"{generator.randrange(100_000):060}") for _ in range(150_000)]
    (tmp_path / "input").mkdir()
    (tmp_path / "input" / "bids.jsonl").write_text("".join(json.dumps({"k": k, "v": v}) + "\n" for k, v in bids))
    (tmp_path / "job.sql").write_text(JOB)

    options = ("--memory-limit", "8MiB", "--checkpoint-interval", "20ms")
    lines = []
    for parallelism in (1, 3):
        with (
            (tmp_path / "printed").open("wb") as output,
            RunningJob(tmp_path, *options, "--batch-size", 200, "--parallelism", parallelism, stdout=output) as job,
        ):
            job.wait_for_checkpoints(4)
        lines += (tmp_path / "printed").read_text().split("\n")[:-1]
    lines += run_lockstep(
        tmp_path, "run", "job.sql", *options, "--parallelism", 2, "--report", "report.json"
    ).stdout.splitlines()
    assert json.loads((tmp_path / "report.json").read_text())["spilled_bytes"] > 0

    values_by_key = {}
    for key, value in sorted(bids):
        values_by_key.setdefault(key, []).append(value)
    expected = {("values", parity, 0): str(len({v for k, v in bids if k % 2 == parity})) for parity in (0, 1)}
    for key, values in values_by_key.items():
        expected["least", key, 0] = f"{len(values)}{values[0]}"
        expected |= {("top", key, rank): value for rank, value in enumerate(values[:2], 1)}
    assert {(row["name"], row["k"], row["n"]): row["v"] for row in map(json.loads, lines)} == expected
