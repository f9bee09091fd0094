"""Times copies of Vireo's bids to and from PostgreSQL and Parquet, alternately on Lockstep and on Flink.

Usage: PYTHONPATH=tools/servers .venv/bin/python bench/run_connectors.py [--seconds N] [--cases NAME...]
"""

import argparse
import os
import random
import resource
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import duckdb
from flink_job import FlinkJob
from postgres_server import PASSWORD, PostgresDatabase, PostgresServer

COLUMNS = """bid_id BIGINT, item_id BIGINT, bidder_id BIGINT, campaign_id INT, user_id STRING, channel STRING,
  country STRING, device STRING, price DECIMAL(12, 4), fraud_score DOUBLE, is_win BOOLEAN, event_time TIMESTAMP(3)"""
VALUE_COLUMNS = "bid_id, item_id, bidder_id, campaign_id, user_id, channel, country, device, price, fraud_score, is_win"
WINDOW_QUERY = f"""SELECT {VALUE_COLUMNS}, window_end
  FROM TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' SECOND)
  GROUP BY window_start, window_end, {VALUE_COLUMNS}"""
CHECKSUM_QUERY = "SELECT concat_ws(' ', count(*), sum(bid_id), sum(price), sum(length(user_id))) FROM {}"
CASES = {  # The source and the sink.
    "jdbc-append": ("json", "jdbc"),
    "jdbc-upsert": ("json", "jdbc"),
    "jdbc-source": ("jdbc", "json"),
    "parquet-sink": ("json", "parquet"),
    "parquet-source": ("parquet", "json"),
}


class CopyBenchmark:
    def __init__(
        self, arguments: argparse.Namespace, directory: Path, database: PostgresDatabase, seconds: int
    ) -> None:
        self._arguments = arguments
        self._directory = directory
        self._database = database
        options = [f"--directory={directory}", f"--seconds={seconds}", f"--seed={arguments.seed}", "--partitions=8"]
        subprocess.run([arguments.binary, "generate", "--scale=0.05", *options], check=True, capture_output=True)
        (directory / "input/bid").rename(directory / "json_input")
        self._expected_checksum = self._compute_checksum("json", "input")
        self._distinct_checksum = self._compute_checksum("json", "input", "DISTINCT")  # Some bids are sent twice.
        self.row_count = int(self._expected_checksum.split()[0])
        for kind in {CASES[name][0] for name in arguments.cases} - {"json"}:
            self._prepare_job("json", kind, "input", has_key=False)
            self._run_job("Lockstep")

    def measure_case(self, name: str, engine: str) -> tuple[float, float]:
        """Returns the wall time and the engine's CPU time in seconds, after checking the output."""
        self._prepare_job(*CASES[name], "output", has_key=name == "jdbc-upsert")
        start_time, start_usage = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
        self._run_job(engine)
        end_time, usage = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
        expected_checksum = self._distinct_checksum if name == "jdbc-upsert" else self._expected_checksum
        if (checksum := self._compute_checksum(CASES[name][1], "output")) != expected_checksum:
            raise RuntimeError(f"{name} on {engine} has the checksum {checksum} instead of {expected_checksum}")
        return end_time - start_time, usage.ru_utime + usage.ru_stime - start_usage.ru_utime - start_usage.ru_stime

    def _compute_checksum(self, kind: str, name: str, quantifier: str = "") -> str:
        if kind == "jdbc":
            return self._database.execute_sql(CHECKSUM_QUERY.format(name))[0]
        files = f"(SELECT {quantifier} * FROM read_{kind}('{self._directory}/{kind}_{name}/part-*'))"
        table = f"(SELECT bid_id, price::DECIMAL(12, 4) AS price, user_id::VARCHAR AS user_id FROM {files})"
        return str(duckdb.execute(CHECKSUM_QUERY.format(table)).fetchall()[0][0])

    def _format_options(self, kind: str, name: str) -> str:
        options = {"connector": "filesystem", "path": f"{self._directory}/{kind}_{name}", "format": kind}
        if kind == "jdbc":  # With the options that make Flink faster.
            options = self._database.get_table_options(name) | {
                "url": self._database.get_url() + "?reWriteBatchedInserts=true",
                "password": PASSWORD,
                "sink.buffer-flush.max-rows": "5000",
                "scan.fetch-size": "10000",
                "scan.auto-commit": "false",
            }
        return ", ".join(f"'{key}' = '{value}'" for key, value in options.items())

    def _prepare_job(self, source_kind: str, sink_kind: str, sink_name: str, has_key: bool) -> None:
        for name in (".lockstep", f"{sink_kind}_{sink_name}"):
            shutil.rmtree(self._directory / name, ignore_errors=True)
        key = ", PRIMARY KEY (event_time, bid_id)" if has_key else ""
        if sink_kind == "jdbc":
            columns = COLUMNS.replace("STRING", "text").replace("DOUBLE", "float8")
            self._database.execute_sql(f"DROP TABLE IF EXISTS {sink_name}; CREATE TABLE {sink_name} ({columns}{key})")
        watermark = ", WATERMARK FOR event_time AS event_time - INTERVAL '1' DAY" if has_key else ""
        (self._directory / "job.sql").write_text(f"""
            CREATE TABLE bid ({COLUMNS}{watermark}) WITH ({self._format_options(source_kind, "input")});
            CREATE TABLE copied ({COLUMNS}{key and key + " NOT ENFORCED"})
            WITH ({self._format_options(sink_kind, sink_name)});
            INSERT INTO copied {WINDOW_QUERY if has_key else "SELECT * FROM bid"};""")

    def _run_job(self, engine: str) -> None:
        parallelism = self._arguments.parallelism
        if engine == "Lockstep":
            command = [self._arguments.binary, "run", "job.sql", f"--parallelism={parallelism}"]
            subprocess.run(command, cwd=self._directory, check=True, capture_output=True)
            return
        with FlinkJob(self._directory / "job.sql", parallelism=parallelism, is_timed=True) as job:
            job.wait_until_finished()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=os.path.abspath, default="build/lockstep")
    parser.add_argument("--seconds", type=int, default=40, help="of 100,000 bids each")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--parallelism", type=int, default=8)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    arguments = parser.parse_args()
    os.environ["PGOPTIONS"] = "--client-min-messages=warning"
    with tempfile.TemporaryDirectory() as directory, PostgresServer() as server:
        short, full = (
            CopyBenchmark(arguments, Path(directory, str(seconds)), server.create_database(), seconds)
            for seconds in (1, arguments.seconds)
        )
        million_count = (full.row_count - short.row_count) / 1e6
        print(f"{full.row_count} rows, seed {arguments.seed}. Rates exclude a run of {short.row_count} rows.")
        for name in arguments.cases:
            for engine in ("Lockstep", "Flink"):
                (short_time, short_cpu_time), (wall_time, cpu_time) = (
                    run.measure_case(name, engine) for run in (short, full)
                )
                print(
                    f"{name} {engine}: {wall_time:.1f} s, {million_count / (wall_time - short_time):.2f} M rows/s, "
                    f"{(cpu_time - short_cpu_time) / million_count:.2f} CPU-s/M",
                    flush=True,
                )


if __name__ == "__main__":
    main()
