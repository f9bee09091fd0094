"""One invocation of `lockstep run` or `lockstep cluster start`."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path


class JobProcess:
    """It leads a process group of its own, which contains its nodes."""

    def __init__(self, binary: Path, log_path: Path, arguments: list[str], node_count: int) -> None:
        self._log_path = log_path
        options = f"--nodes {node_count} --parallelism 1 --log-level debug"
        command = [str(binary), *arguments, *options.split()]
        with self._log_path.open("wb") as log:
            self._process = subprocess.Popen(command, cwd=log_path.parent, stdout=log, stderr=log, process_group=0)

    def get_exit_status(self) -> int | None:
        return self._process.poll()

    def read_log(self) -> str:
        return self._log_path.read_text(errors="replace")

    def has_saved_checkpoint(self) -> bool:
        return "saved checkpoint" in self.read_log()

    def signal_all_nodes(self, signal_number: signal.Signals) -> None:
        if self._process.poll() is None:
            os.killpg(self._process.pid, signal_number)

    def signal_node(self, node_index: int, signal_number: signal.Signals) -> None:
        if self._process.poll() is None:
            process_id = self._process.pid
            node_ids = Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split() or [str(process_id)]
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(node_ids[node_index % len(node_ids)]), signal_number)

    def request_stop(self) -> None:
        self._process.terminate()

    def kill_all_nodes(self) -> None:
        self.signal_all_nodes(signal.SIGKILL)
        self._process.wait()
