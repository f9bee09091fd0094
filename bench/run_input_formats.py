"""Measures the CPU time of Vireo's queries on the same bids in each input format, alternately.

Usage: PYTHONPATH=tools/servers .venv/bin/python bench/run_input_formats.py [--seconds N] [--cases NAME...]
"""

import argparse
import contextlib
import json
import os
import random
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pyarrow  # type: ignore[import-untyped]
import pyarrow.json  # type: ignore[import-untyped]
import pyarrow.parquet  # type: ignore[import-untyped]
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver

JOB_SQL = (Path(__file__).parents[1] / "workloads/vireo/job.sql").read_text()
FILE_OPTIONS = "'connector' = 'filesystem', 'path' = 'input/bid', 'format' = 'json'"
CASES = ("file-json", "file-parquet", "kafka-json", "kafka-protobuf")
COMMON_COLUMNS = """bid_id BIGINT, item_id BIGINT, bidder_id BIGINT, campaign_id INT, user_id STRING, channel STRING,
  country STRING, device STRING, fraud_score DOUBLE, is_win BOOLEAN"""
PROTO_TEXT = """syntax = "proto3";
message Bid {
  int64 bid_id = 1; int64 item_id = 2; int64 bidder_id = 3; int32 campaign_id = 4; string user_id = 5;
  string channel = 6; string country = 7; string device = 8; double fraud_score = 9; bool is_win = 10;
  int64 price_units = 11; int64 epoch_ms = 12;
}"""
# Protobuf has no DECIMAL and no TIMESTAMP.
PROTOBUF_COLUMNS = {
    "price DECIMAL(12, 4)": "price_units BIGINT, "
    "price AS CAST(CAST(price_units AS DECIMAL(12)) * 0.0001 AS DECIMAL(12, 4))",
    "event_time TIMESTAMP(3)": "epoch_ms BIGINT, event_time AS CAST(TO_TIMESTAMP_LTZ(epoch_ms, 3) AS TIMESTAMP(3))",
}


def run_lockstep(binary: str, *arguments: str) -> None:
    subprocess.run([binary, *arguments], check=True, stdout=subprocess.DEVNULL)


def run_job(binary: str, sql: str, parallelism: int) -> float:
    """Returns the CPU-seconds per million input events."""
    shutil.rmtree(".lockstep", ignore_errors=True)
    Path("job.sql").write_text(sql)
    run_lockstep(binary, "run", "job.sql", f"--parallelism={parallelism}", "--report=report.json")
    report = json.loads(Path("report.json").read_text())
    return float(report["cpu_seconds"] / report["input_events"] * 1e6)


def write_parquet_files() -> str:
    """Converts each file with PyArrow's defaults, and returns the job's SQL."""
    types = {"campaign_id": pyarrow.int32(), "price": pyarrow.decimal128(12, 4), "event_time": pyarrow.timestamp("ms")}
    options = pyarrow.json.ParseOptions(explicit_schema=pyarrow.schema(types))
    Path("input/parquet").mkdir()
    for path in Path("input/bid").iterdir():
        pyarrow.parquet.write_table(pyarrow.json.read_json(path, parse_options=options), f"input/parquet/{path.stem}")
    return JOB_SQL.replace("'input/bid', 'format' = 'json'", "'input/parquet', 'format' = 'parquet'")


def load_topic(binary: str, brokers: str, format_name: str, partition_count: int) -> str:
    """Returns the job's SQL."""
    with KafkaDriver(brokers) as driver:
        driver.create_topic(format_name, partition_count, settings={"retention.ms": -1})
    options = f"""'connector' = 'kafka', 'topic' = '{format_name}', 'properties.bootstrap.servers' = '{brokers}',
      'format' = '{format_name}', 'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset'"""
    sql, columns, values = JOB_SQL, ", ".join(PROTOBUF_COLUMNS), "price, event_time"
    if format_name == "protobuf":
        Path("bid.proto").write_text(PROTO_TEXT)
        subprocess.run(["protoc", "--descriptor_set_out=bid.desc", "bid.proto"], check=True)
        options += ", 'protobuf.descriptor-file' = 'bid.desc', 'protobuf.message-class-name' = 'Bid'"
        for declaration, replacement in PROTOBUF_COLUMNS.items():
            sql = sql.replace(declaration, replacement, 1)
        columns = "price_units BIGINT, epoch_ms BIGINT"
        values = """CAST(price * 10000 AS BIGINT),
          EXTRACT(EPOCH FROM event_time) * 1000 + MOD(EXTRACT(MILLISECOND FROM event_time), 1000)"""
    loading_sql = f"""{JOB_SQL.partition("CREATE VIEW")[0]}
      CREATE TABLE topic ({COMMON_COLUMNS}, {columns}, append_time TIMESTAMP(3) METADATA FROM 'timestamp')
      WITH ({options}, 'properties.compression.type' = 'lz4', 'key.format' = 'raw', 'key.fields' = 'bid_id');
      INSERT INTO topic SELECT {re.sub(" [A-Z]+", "", COMMON_COLUMNS)}, {values}, event_time FROM bid"""
    Path("load.sql").write_text(loading_sql)
    run_lockstep(binary, "reference", "load.sql")  # It gives both topics the same order.
    return sql.replace(FILE_OPTIONS, options)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=os.path.abspath, default="build/lockstep")
    parser.add_argument("--seconds", type=int, default=20, help="of a million bids each")
    parser.add_argument("--partitions", type=int, default=32)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--parallelism", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory), contextlib.ExitStack() as stack:
        options = [f"--{name}={getattr(arguments, name)}" for name in ("seconds", "partitions", "seed")]
        run_lockstep(arguments.binary, "generate", "--scale=0.5", "--directory=.", *options)
        if any(name.startswith("kafka") for name in arguments.cases):
            brokers = stack.enter_context(KafkaCluster(Path(directory, "kafka"))).get_bootstrap_servers()
        jobs = {}
        for name in arguments.cases:
            connector, format_name = name.split("-")
            if connector == "kafka":
                jobs[name] = load_topic(arguments.binary, brokers, format_name, arguments.partitions)
            else:
                jobs[name] = write_parquet_files() if format_name == "parquet" else JOB_SQL
        costs: dict[str, list[str]] = {name: [] for name in jobs}
        for name, sql in list(jobs.items()) * arguments.repeats:
            costs[name].append(f"{run_job(arguments.binary, sql, arguments.parallelism):.3f}")
            expected_directory = Path(f"expected-{name.split('-')[0]}")
            if not expected_directory.exists():
                shutil.copytree("output", expected_directory)
            run_lockstep(arguments.binary, "diff", str(expected_directory), "output")
            shutil.rmtree("output")
        for name, values in costs.items():
            print(f"{name}: {', '.join(values)} CPU-s per million bids")


if __name__ == "__main__":
    main()
