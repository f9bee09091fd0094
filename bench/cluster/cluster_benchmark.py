#!/usr/bin/env python3
"""Measures the Vireo job on many machines. Each machine runs one command; docs/scaling.md shows them in order.

Every machine needs AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and LOCKSTEP_TOKEN, and the addresses of all stores in
AWS_ENDPOINT_URL_S3. Run it with PYTHONPATH=bench:tools/servers.
"""

import argparse
import json
import signal
import sys
from collections.abc import Callable
from pathlib import Path

from broker_machine import produce_own_partitions, run_broker
from node_machine import run_nodes
from run_summary import ClusterRun
from scaling_chart import draw_chart
from store_machine import digest_store, run_store
from vireo_job import compute_expected_digests, run_job


def print_summary(arguments: argparse.Namespace) -> None:
    run = ClusterRun(arguments.records)
    comparisons = run.compare_output()
    print(json.dumps(run.summarize() | comparisons))
    sys.exit(any(comparison["differing_sinks"] for comparison in comparisons.values()))


def print_chart(arguments: argparse.Namespace) -> None:
    print(draw_chart([json.loads(path.read_text()) for path in arguments.summaries]))


def add_job_arguments(command: argparse.ArgumentParser) -> None:
    command.add_argument("--scale", type=float, required=True, help="1 is 2 million events per second")
    command.add_argument("--seed", type=int, required=True)
    command.add_argument("--seconds", type=int, default=300)
    command.add_argument("--partitions", type=int, default=4096)


def add_node_arguments(command: argparse.ArgumentParser) -> None:
    command.add_argument("--host", required=True, help="this machine's address")
    command.add_argument("--first-port", type=int, default=7470, help="each process takes two ports; 0 for free ones")
    command.add_argument("--first-node-index", type=int, required=True, help="from 0; unique in the cluster")
    command.add_argument("--process-count", type=int, default=1, help="more than 1 rehearses a larger cluster")
    command.add_argument("--node-count", type=int, required=True, help="the processes of all machines")
    command.add_argument("--start-spread", type=float, default=0, help="seconds over which the processes start")
    command.add_argument("--kill-period", type=int, default=0, help="seconds between kills, a multiple of 5")
    command.add_argument("--kill-from-checkpoint", type=int, default=15)
    command.add_argument("node_options", nargs="*", help="options of 'lockstep node', after --")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name: str, run: Callable[[argparse.Namespace], None], help_text: str) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=help_text)
        command.set_defaults(run=run)
        command.add_argument("--records", type=Path, required=True, help="the directory of the measurements")
        command.add_argument("--binary", type=Path, default=Path("build/lockstep"))
        command.add_argument("--name", default="run", help="the run's prefix in the bucket")
        return command

    store = add_command("store", run_store, "run a MinIO server until SIGTERM")
    store.add_argument("--minio", type=Path, required=True)
    store.add_argument("--address", required=True, help="HOST:PORT, on a trusted network")
    store.add_argument("--directory", type=Path, required=True)
    broker = add_command("broker", run_broker, "run a Kafka broker until SIGTERM")
    broker.add_argument("--host", required=True, help="this machine's address, on a trusted network")
    broker.add_argument("--port", type=int, default=9092)
    broker.add_argument("--broker-index", type=int, required=True, help="from 0; broker 0 is also the controller")
    broker.add_argument("--controller", required=True, help="HOST:PORT, on the machine of broker 0")
    broker.add_argument("--directory", type=Path, required=True)
    produce = add_command("produce", produce_own_partitions, "send run_cluster_job.py's input to one broker, with lz4")
    produce.add_argument("--kafka", required=True, help="the broker, as HOST:PORT")
    for option in ["--broker-index", "--rate", "--seconds", "--seed", "--partitions", "--start-at"]:
        produce.add_argument(option, type=int, required=True)
    add_node_arguments(add_command("node", run_nodes, "run this machine's nodes until SIGTERM"))
    job = add_command("job", run_job, "submit the job once all nodes have joined, and follow it to its end")
    add_job_arguments(job)
    job.add_argument("--node-count", type=int, required=True)
    job.add_argument("--backlog", action="store_true", help="generate as fast as possible instead of in real time")
    job.add_argument("--start-at", type=int, help="only follow the job of run_cluster_job.py with this option")
    job.add_argument("submit_options", nargs="*", help="options of 'lockstep submit', after --")
    digest = add_command("digest", digest_store, "compute the digests of the output on one store")
    digest.add_argument("--address", required=True)
    expected = add_command("expected", compute_expected_digests, "compute the digests of a run in one process")
    add_job_arguments(expected)
    expected.add_argument("--directory", type=Path, required=True, help="a new directory for the store and output")
    expected.add_argument("--reference", action="store_true", help="use the reference engine")
    expected.add_argument("run_options", nargs="*", help="options of 'lockstep run' or 'lockstep reference', after --")
    for command in [digest, expected]:
        command.add_argument("--sample", type=int, default=0, help="check one in this many keys against the reference")
    add_command("summarize", print_summary, "print the figures from all records; exit with status 1 if a sink differs")
    chart = commands.add_parser("chart", help="print an SVG chart of runs on different numbers of machines")
    chart.set_defaults(run=print_chart)
    chart.add_argument("summaries", type=Path, nargs="+", help="files with the output of 'summarize'")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    arguments.run(arguments)


if __name__ == "__main__":
    main()
