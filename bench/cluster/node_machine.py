"""Runs the Lockstep processes of one machine of a cluster benchmark, samples them, and kills them on a schedule."""

import argparse
import random
import re
import subprocess
import threading
import time
from contextlib import suppress

from machine_records import SAMPLE_PERIOD_SECONDS, RecordWriter, sample_process
from store_machine import BUCKET

MAX_LOG_RECORD_COUNT = 250
RESTART_DELAY_SECONDS = 1
IGNORED_PATTERN = re.compile(r"\[debug\](?! a connection)|the generator of|browsers get")
SNAPSHOT_PATTERN = re.compile(r"the snapshot of checkpoint (\d+)")
TRAFFIC_PATTERN = re.compile(r"sent (\d+) control bytes and (\d+) frame bytes")
EPOCH_FIELD_PATTERN = re.compile(r"(\w+)=(\d+)")


class SupervisedNode:
    def __init__(self, arguments: argparse.Namespace, offset: int) -> None:
        self._arguments = arguments
        self._node_index = arguments.first_node_index + offset
        self._records = RecordWriter(arguments.records / f"node-{self._node_index}.jsonl")
        self._command = [arguments.binary, "node", "--store", f"s3://{BUCKET}/{arguments.name}/store"]
        for index, option in enumerate(["--listen", "--api"]):
            port = arguments.first_port + 2 * offset + index if arguments.first_port else 0
            self._command += [option, f"{arguments.host}:{port}"]
        self._command += ["--log-level", "debug", *arguments.node_options]
        self._process: subprocess.Popen[str] | None = None
        self._checkpoint_id = 0
        self._log_record_count = 0

    def run(self) -> None:
        time.sleep(self._arguments.start_spread * self._node_index / self._arguments.node_count)
        while True:
            self._process = subprocess.Popen(self._command, stderr=subprocess.PIPE, text=True, errors="replace")
            for line in self._process.stderr or []:
                self._handle_log_line(line.rstrip())
            self._records.write("exit", status=self._process.wait())
            time.sleep(RESTART_DELAY_SECONDS)

    def _handle_log_line(self, line: str) -> None:
        if match := SNAPSHOT_PATTERN.search(line):
            self._checkpoint_id = int(match[1])
        elif match := TRAFFIC_PATTERN.search(line):
            self._records.write("traffic", control_bytes=int(match[1]), frame_bytes=int(match[2]))
        elif "epoch totals" in line:
            self._records.write("epochs", **{name: int(value) for name, value in EPOCH_FIELD_PATTERN.findall(line)})
        elif "saved checkpoint" in line or (
            not IGNORED_PATTERN.search(line) and self._log_record_count < MAX_LOG_RECORD_COUNT
        ):
            self._log_record_count += 1
            self._records.write("log", text=line[:240])

    def sample(self) -> None:
        if self._process is not None:
            with suppress(OSError):
                self._records.write("sample", **sample_process(self._process.pid))

    def kill_if_drawn(self, wall_second: int) -> None:
        """Every machine draws the same node from the wall clock, so they need no coordination."""
        arguments = self._arguments
        if arguments.kill_period == 0 or wall_second % arguments.kill_period != 0:
            return
        is_drawn = random.Random(wall_second).randrange(arguments.node_count) == self._node_index
        if is_drawn and self._process is not None and self._checkpoint_id >= arguments.kill_from_checkpoint:
            self.sample()
            self._records.write("kill")
            self.kill()

    def kill(self) -> None:
        if self._process is not None:
            self._process.kill()


def run_nodes(arguments: argparse.Namespace) -> None:
    nodes = [SupervisedNode(arguments, offset) for offset in range(arguments.process_count)]
    for node in nodes:
        threading.Thread(target=node.run, daemon=True).start()
    try:
        while True:
            wall_second = (int(time.time()) // SAMPLE_PERIOD_SECONDS + 1) * SAMPLE_PERIOD_SECONDS
            time.sleep(wall_second - time.time())
            for node in nodes:
                node.kill_if_drawn(wall_second)
            for node in nodes:
                node.sample()
    finally:
        for node in nodes:
            node.kill()
