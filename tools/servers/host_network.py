"""Several hosts on one machine, as network namespaces on a bridge. It needs root, iproute2 and nftables."""

import ctypes
import os
import subprocess
from typing import Self

SERVER_HOST = "10.77.0.1"
CLONE_NEWNET = 0x40000000


def run_ip_commands(namespace: str, *commands: str) -> None:
    subprocess.run(["ip", "-netns", namespace, "-batch", "-"], input="\n".join(commands), text=True, check=True)


class HostNetwork:
    """A context manager. The calling thread moves to SERVER_HOST for good, with the threads and processes it starts.

    No namespace has a route to the machine's own network.
    """

    def __init__(self) -> None:
        self._namespaces: dict[str, str] = {}  # By host.

    def __enter__(self) -> Self:
        namespace = self._create_namespace(SERVER_HOST)
        # Without an address of its own, a bridge takes the least one of its ports, which changes as hosts are added.
        bridge_commands = ["link add hub address 02:00:00:00:00:01 type bridge", "link set hub up"]
        run_ip_commands(namespace, *bridge_commands, f"address add {SERVER_HOST}/24 dev hub")
        with open(f"/run/netns/{namespace}") as file:
            if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), f"cannot enter the network namespace {namespace}")
        return self

    def __exit__(self, *_: object) -> None:
        for namespace in self._namespaces.values():
            subprocess.run(["ip", "netns", "delete", namespace], check=True)

    def add_host(self) -> str:
        number = len(self._namespaces) + 1
        host = f"{SERVER_HOST.rpartition('.')[0]}.{number}"
        namespace = self._create_namespace(host)
        link_command = f"link add port{number} type veth peer name eth0 netns {namespace}"
        run_ip_commands(self._namespaces[SERVER_HOST], link_command, f"link set port{number} master hub up")
        run_ip_commands(namespace, f"address add {host}/24 dev eth0", "link set eth0 up")
        return host

    def get_command_prefix(self, host: str) -> list[str]:
        """A command after it runs on `host`, in the same process."""
        return ["ip", "netns", "exec", self._namespaces[host]]

    def drop_packets(self, host: str, input_match: str = "", output_match: str = "") -> None:
        """Replaces the host's filters by these nftables expressions. An empty one matches no packet."""
        rules = "flush ruleset\nadd table ip faults\n"
        for hook, match in (("input", input_match), ("output", output_match)):
            if match:
                rules += f"add chain ip faults {hook} {{ type filter hook {hook} priority 0; }}\n"
                rules += f"add rule ip faults {hook} {match} drop\n"
        subprocess.run([*self.get_command_prefix(host), "nft", "--file", "-"], input=rules, text=True, check=True)

    def _create_namespace(self, host: str) -> str:
        namespace = f"lockstep-{os.getpid()}-{host}"
        subprocess.run(["ip", "netns", "add", namespace], check=True)
        self._namespaces[host] = namespace
        run_ip_commands(namespace, "link set lo up")
        return namespace
