"""Kafka, MinIO, PostgreSQL and Lockstep's nodes on this machine, and the faults that can be injected into them."""

import argparse
import json
import os
import random
import secrets
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from host_network import SERVER_HOST, HostNetwork
from kafka_cluster import KafkaCluster
from minio_server import MinioServer
from postgres_server import PASSWORD, USER_NAME, PostgresServer
from run_kafka_job import read_cpu_seconds
from server_process import LOOPBACK_HOST, find_free_port, wait_until

from tools.promise_check.record import Fault
from tools.promise_check.store_observer import get_time_ms
from tools.promise_check.store_reader import StoreReader

CUTS = ["cut-all", "cut-input", "cut-output", "cut-peers", "cut-store", "cut-brokers", "cut-database"]
NODE_ACTIONS = ["kill", "restart", "pause", "leave", "slow", *CUTS]
SERVER_FAULT_KINDS = ["kill-broker", "stop-broker", "pause-broker", "pause-store", "kill-database"]
FAULT_KINDS = ["none", "join", "shrink", "restart-cluster", *SERVER_FAULT_KINDS]
FAULT_KINDS += [f"{action}-{role}" for action in NODE_ACTIONS for role in ("leader", "follower")]
SLOW_PERIOD_SECONDS = 0.1
SLOW_SPEED = 0.1


def throttle_process(process: subprocess.Popen[bytes], seconds: int) -> None:
    for _ in range(round(seconds / SLOW_PERIOD_SECONDS)):
        with pause_process(process.pid):
            time.sleep(SLOW_PERIOD_SECONDS * (1 - SLOW_SPEED))
        time.sleep(SLOW_PERIOD_SECONDS * SLOW_SPEED)


@contextmanager
def pause_process(process_id: int) -> Iterator[None]:
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


class FaultCluster:
    """Runs until `cleanup` closes. Sets the servers' addresses in `arguments`, and their credentials in os.environ.

    If a fault cuts the network, each node gets a host of its own.
    """

    def __init__(self, arguments: argparse.Namespace, directory: Path, cleanup: ExitStack) -> None:
        self._arguments = arguments
        self._directory = directory
        self._cleanup = cleanup
        self._processes: dict[str, subprocess.Popen[bytes]] = {}  # By address.
        self._members: list[str] = []  # Their addresses, the leader's first.
        self._network, host = None, LOOPBACK_HOST
        if any(kind.startswith("cut-") for kind in arguments.faults):
            self._network, host = cleanup.enter_context(HostNetwork()), SERVER_HOST
            os.environ.setdefault("LOCKSTEP_TOKEN", secrets.token_hex(32))
        self._store = cleanup.enter_context(MinioServer(directory / "minio", host=host))
        os.environ |= self._store.get_environment()
        StoreReader(arguments.store).enable_versioning()
        settings = {"log.index.size.max.bytes": 128 << 10}
        self._kafka = cleanup.enter_context(
            KafkaCluster(directory / "kafka", arguments.brokers, settings=settings, java_options=("-Xmx2g",), host=host)
        )
        arguments.kafka = self._kafka.get_bootstrap_servers()
        arguments.postgres = ""
        if any("database" in kind for kind in arguments.faults):
            self._database = cleanup.enter_context(PostgresServer(host))
            os.environ |= {"PGUSER": USER_NAME, "PGPASSWORD": PASSWORD}
            arguments.postgres = f"{host}:{self._database.port}/{self._database.create_database().name}"
        for _ in range(arguments.nodes):
            self._start_node()

    def refresh_members(self) -> None:
        """Call it before `inject_fault`, which then needs no request to find the leader."""

        def read_members() -> bool:
            command = [self._arguments.binary, "status", "--json", f"--store={self._arguments.store}"]
            result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
            self._members = (
                [] if result.returncode else [node["address"] for node in json.loads(result.stdout)["nodes"]]
            )
            return len(self._members) > 1

        wait_until(read_members, "a leader and a follower")

    @contextmanager
    def inject_fault(self, kind: str) -> Iterator[Fault]:
        """The cluster has its earlier size again after the block, except after `join` and `shrink`."""
        if kind in SERVER_FAULT_KINDS:
            yield from self._inject_server_fault(kind)
        elif kind == "none":
            start_seconds = self._read_cpu_seconds()
            yield Fault(get_time_ms(), kind, is_outage=False)
            million_events = self._arguments.rate * self._arguments.fault_seconds / 1e6
            print(f"CPU-seconds per million events: {(self._read_cpu_seconds() - start_seconds) / million_events:.2f}")
        elif kind == "join":
            yield Fault(get_time_ms(), kind, self._start_node())
        elif kind == "shrink":
            addresses = random.sample(self._members, max(0, len(self._members) - self._arguments.nodes))
            for address in addresses:
                self._processes[address].terminate()
            yield Fault(get_time_ms(), kind, " ".join(addresses), is_outage=bool(addresses))
        elif kind == "restart-cluster":
            fault = Fault(get_time_ms(), kind, self._members[0])
            self._restart_nodes([address for address, process in self._processes.items() if process.poll() is None])
            yield fault
        else:
            yield from self._inject_node_fault(kind)

    def _inject_node_fault(self, kind: str) -> Iterator[Fault]:
        action, _, role = kind.rpartition("-")
        address = self._members[0] if role == "leader" else random.choice(self._members[1:])
        process, host = self._processes[address], address.partition(":")[0]
        # A node needs the database only while it writes to it.
        fault = Fault(get_time_ms(), kind, address, is_outage=action not in ("slow", "cut-database"))
        if action in CUTS:
            assert self._network is not None
            self._network.drop_packets(host, *self._build_packet_matches(action))
            yield fault
            self._network.drop_packets(host)
            fault.blocked_ms = get_time_ms() - fault.time if action == "cut-database" else 0
        elif action == "pause":
            with pause_process(process.pid):
                yield fault
        elif action == "slow":
            throttle_process(process, self._arguments.fault_seconds)
            yield fault
        elif action == "restart":
            self._restart_nodes([address])
            yield fault
        else:
            process.send_signal(signal.SIGTERM if action == "leave" else signal.SIGKILL)
            yield fault
            self._start_node()

    def _inject_server_fault(self, kind: str) -> Iterator[Fault]:
        fault = Fault(get_time_ms(), kind, is_outage=False)
        broker = random.choice(self._kafka.brokers)
        if kind.startswith("pause-"):
            with pause_process((self._store.process if kind == "pause-store" else broker).pid):
                yield fault
        elif kind == "kill-database":
            self._database.crash()
            yield fault
            self._database.start()
        else:
            broker.stop(signal.SIGTERM if kind == "stop-broker" else signal.SIGKILL)
            yield fault
            self._kafka.start_all()
        fault.blocked_ms = 0 if kind.endswith("-broker") else get_time_ms() - fault.time

    def _build_packet_matches(self, action: str) -> tuple[str, str]:
        """Returns those of the packets that a node no longer receives, and of those that it no longer sends."""
        if action in ("cut-all", "cut-input", "cut-output"):
            return "" if action == "cut-output" else "iif eth0", "" if action == "cut-input" else "oif eth0"
        if action == "cut-peers":
            return f"iif eth0 ip saddr != {SERVER_HOST}", f"oif eth0 ip daddr != {SERVER_HOST}"
        if action == "cut-brokers":
            ports = ", ".join(str(ports["PLAINTEXT"]) for ports in self._kafka.ports)
        else:
            ports = str(self._store.port if action == "cut-store" else self._database.port)
        return f"tcp sport {{ {ports} }}", f"tcp dport {{ {ports} }}"

    def _start_node(self, address: str = "") -> str:
        address = address or f"{self._network.add_host() if self._network else LOOPBACK_HOST}:{find_free_port()}"
        host = address.partition(":")[0]
        command = self._network.get_command_prefix(host) if self._network else []
        command += [self._arguments.binary, "node", f"--store={self._arguments.store}", f"--listen={address}"]
        command += [f"--api={host}:0", "--parallelism=2", f"--memory-limit={self._arguments.memory_limit}"]
        command += ["--log-level=debug", *self._arguments.node_option]
        with (self._directory / f"node-{address}.log").open("ab") as log:
            process = self._processes[address] = self._cleanup.enter_context(subprocess.Popen(command, stderr=log))
        self._cleanup.callback(process.kill)
        return address

    def _restart_nodes(self, addresses: list[str]) -> None:
        for address in addresses:
            self._processes[address].kill()
        for address in addresses:
            self._processes[address].wait()
            self._start_node(address)

    def _read_cpu_seconds(self) -> float:
        return sum(read_cpu_seconds(process.pid) for process in self._processes.values() if process.poll() is None)
