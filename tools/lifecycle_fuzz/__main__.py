"""Runs seeded sequences of edits, restores and incidents on a Kafka broker of its own, and checks the sinks."""

import argparse
import collections
import contextlib
import os
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import get_args

from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from postgres_server import PASSWORD, PASSWORD_VARIABLE, PostgresServer

from .branch_sequence import BranchSequence
from .checker import ViolationError
from .cluster_sequence import ClusterSequence
from .edits import Profile
from .sequence import STEP_WEIGHTS, LifecycleSequence, Settings

WORKERS_PER_DRIVER = 4
BROKER_SETTINGS = {
    "auto.create.topics.enable": "false",
    "transaction.abort.timed.out.transaction.cleanup.interval.ms": 500,
    "log.segment.delete.delay.ms": 1000,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tools.lifecycle_fuzz", description=__doc__)
    parser.add_argument("--binary", type=Path, default=os.environ.get("LOCKSTEP_BINARY", "build/lockstep"))
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--sequences", type=int, default=100)
    parser.add_argument("--steps", type=int, default=8, help="steps per sequence")
    parser.add_argument("--step-kinds", nargs="+", choices=STEP_WEIGHTS, default=list(STEP_WEIGHTS))
    parser.add_argument("--profiles", nargs="+", choices=get_args(Profile), default=list(get_args(Profile)))
    parser.add_argument("--plain-files", action="store_true", help="use neither PARTITIONED BY nor a rolling policy")
    parser.add_argument("--workers", type=int, default=8, help="concurrent sequences")
    parser.add_argument("--timeout", type=float, default=90, help="seconds after which a row counts as missing")
    parser.add_argument("--failure-directory", type=Path, default=Path("build/lifecycle-failures"))
    return parser.parse_args()


def run_sequence(
    settings: Settings, driver: KafkaDriver, postgres: PostgresServer | None, seed: int, failure_directory: Path
) -> collections.Counter[str]:
    with tempfile.TemporaryDirectory(prefix="lockstep-lifecycle-", ignore_cleanup_errors=True) as directory:
        profile = settings.profiles[seed % len(settings.profiles)]
        sequence: LifecycleSequence | BranchSequence
        if profile == "branches":
            assert postgres is not None
            sequence = BranchSequence(settings, driver, postgres.create_database(), Path(directory), seed)
        elif profile == "cluster":
            sequence = ClusterSequence(settings, driver, Path(directory), seed)
        else:
            sequence = LifecycleSequence(settings, driver, Path(directory), seed, profile)
        try:
            sequence.run_steps()
        except ViolationError as error:
            sequence.counts.update(["violations", f"violation: {error.kind}"])
            shutil.copytree(directory, failure_directory / str(seed), dirs_exist_ok=True)
            print(f"seed {seed}: {error}", flush=True)
    for topic in sequence.topics:
        with contextlib.suppress(RuntimeError):  # The sink of a refused edit has no marker topic.
            driver.delete_topic(topic)
    return sequence.counts + collections.Counter(["sequences"])


def main() -> int:
    arguments = parse_arguments()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="lockstep-kafka-")))
        cluster = KafkaCluster(directory, settings=BROKER_SETTINGS, java_options=("-Xmx2g",))
        brokers = stack.enter_context(cluster).get_bootstrap_servers()
        drivers = [stack.enter_context(KafkaDriver(brokers)) for _ in range(0, arguments.workers, WORKERS_PER_DRIVER)]
        postgres = stack.enter_context(PostgresServer()) if "branches" in arguments.profiles else None
        os.environ[PASSWORD_VARIABLE] = PASSWORD
        settings = Settings(
            arguments.binary.resolve(),
            brokers,
            arguments.steps,
            arguments.step_kinds,
            arguments.timeout,
            arguments.plain_files,
            arguments.profiles,
        )
        results = stack.enter_context(ThreadPoolExecutor(arguments.workers)).map(
            lambda seed: run_sequence(
                settings, drivers[seed % len(drivers)], postgres, seed, arguments.failure_directory
            ),
            range(arguments.first_seed, arguments.first_seed + arguments.sequences),
        )
        counts = sum(results, collections.Counter[str]())
    for name, count in sorted(counts.items()):
        print(f"{count:9} {name}")
    return 1 if counts["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
