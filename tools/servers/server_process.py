"""Starts and stops the servers that tests, benchmarks and examples use. They listen on loopback by default."""

import fcntl
import functools
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

TOOLS_DIRECTORY = Path(__file__).resolve().parent.parent
LOOPBACK_HOST = "127.0.0.1"
MIN_SERVER_PORT = 13334  # MinIO refuses 13333, the port of its disabled console.
_assigned_ports: set[int] = set()


@functools.cache
def run_installer(script_name: str, *arguments: str) -> Path:
    """Runs a script of tools/ and returns the path that it prints."""
    return Path(subprocess.check_output([TOOLS_DIRECTORY / script_name, *arguments], text=True).strip())


@functools.cache
def open_port_lock_file() -> int:
    """A process reserves a port until it exits by locking the byte at that offset."""
    return os.open(Path(tempfile.gettempdir()) / f"lockstep-ports-{os.getuid()}", os.O_WRONLY | os.O_CREAT, 0o600)


def find_free_port() -> int:
    """Returns a port below the ephemeral range, so that no client socket takes it while its server restarts."""
    first_ephemeral_port = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    while True:
        port = random.SystemRandom().randrange(MIN_SERVER_PORT, first_ephemeral_port)
        with socket.socket() as probe:
            try:
                fcntl.lockf(open_port_lock_file(), fcntl.LOCK_EX | fcntl.LOCK_NB, 1, port)
                probe.bind((LOOPBACK_HOST, port))
            except OSError:
                continue
        if port not in _assigned_ports:
            _assigned_ports.add(port)
            return port


def wait_until(condition: Callable[[], object], description: str, timeout_seconds: float = 120) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_seconds} s for {description}")
        time.sleep(0.05)


def wait_for_interrupt() -> None:
    signals = {signal.SIGINT, signal.SIGTERM}
    signal.pthread_sigmask(signal.SIG_BLOCK, signals)
    signal.sigwait(signals)


class ServerProcess:
    """A restartable child process that is ready once it has logged `ready_text`."""

    def __init__(
        self,
        command: Sequence[str | Path],
        log_path: Path,
        ready_text: str,
        environment: Mapping[str, str] | None = None,
    ) -> None:
        self._command = command
        self._log_path = log_path
        self._ready_text = ready_text
        self._environment = environment
        self._process: subprocess.Popen[bytes] | None = None

    @property
    def pid(self) -> int:
        assert self._process is not None, "the server is not running"
        return self._process.pid

    def start(self) -> None:
        """Has no effect if the server is running."""
        if self._process is None:
            with self._log_path.open("wb") as log:
                self._process = subprocess.Popen(self._command, stdout=log, stderr=log, env=self._environment)

    def wait_until_ready(self) -> None:
        wait_until(self._is_ready, f"'{self._ready_text}' in {self._log_path}")

    def stop(self, stop_signal: signal.Signals = signal.SIGKILL) -> None:
        if self._process is not None:
            self._process.send_signal(stop_signal)
            self._process.wait()
            self._process = None

    def _is_ready(self) -> bool:
        log = self._log_path.read_text(errors="replace")
        if self._process is None or self._process.poll() is not None:
            raise RuntimeError(f"the server has exited; {self._log_path} ends with:\n{log[-3000:]}")
        return self._ready_text in log
