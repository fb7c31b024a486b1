"""A private network with one namespace for each node. No packet can leave it."""

import itertools
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

UNUSED_MAC_ADDRESS = "02:00:00:00:ff:ff"


def run_ip_commands(prefix: list[str], *commands: str) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


class Network:
    """The calling process must already be in a network namespace of its own, which gets the bridge."""

    def __init__(self) -> None:
        self.namespace_holders: dict[str, subprocess.Popen[bytes]] = {}
        self.host_indexes = itertools.count(2)
        self.cut_counts: Counter[tuple[str, str]] = Counter()
        self.lock = threading.Lock()
        run_ip_commands(
            [],
            "link set dev lo up",
            "link add name bridge0 address 02:00:00:00:00:01 type bridge",
            "address add 192.168.200.1/24 dev bridge0",
            "link set dev bridge0 up",
        )

    def add_host(self) -> str:
        """Returns the IP address, by which the other methods name the host."""
        index = next(self.host_indexes)
        host = f"192.168.200.{index}"
        # cat exits when this process closes the pipe.
        holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        while Path(f"/proc/{holder.pid}/ns/net").readlink() == Path("/proc/self/ns/net").readlink():
            time.sleep(0.01)
        self.namespace_holders[host] = holder
        run_ip_commands(
            [],
            f"link add name veth{index} type veth peer name eth0 netns {holder.pid}",
            f"link set dev veth{index} master bridge0 up",
        )
        run_ip_commands(
            self.get_command_prefix(host),
            "link set dev lo up",
            f"address add {host}/24 dev eth0",
            "link set dev eth0 up",
        )
        return host

    def get_command_prefix(self, host: str) -> list[str]:
        return ["nsenter", f"--net=/proc/{self.namespace_holders[host].pid}/ns/net"]

    @contextmanager
    def cut_links(self, links: list[tuple[str, str]]) -> Iterator[None]:
        """Silently drops the packets of each (source, destination), by sending them to an unused MAC address."""
        self.update_links(links, 1)
        try:
            yield
        finally:
            self.update_links(links, -1)

    def update_links(self, links: list[tuple[str, str]], count_change: int) -> None:
        commands: dict[str, list[str]] = {}
        with self.lock:
            for source, destination in links:
                self.cut_counts[source, destination] += count_change
                neighbor = f"{destination} dev eth0"
                is_cut = self.cut_counts[source, destination] > 0
                commands.setdefault(source, []).append(
                    f"neighbor replace {neighbor} lladdr {UNUSED_MAC_ADDRESS} nud permanent"
                    if is_cut
                    else f"neighbor delete {neighbor}"
                )
            for source, source_commands in commands.items():
                run_ip_commands(self.get_command_prefix(source), *source_commands)
