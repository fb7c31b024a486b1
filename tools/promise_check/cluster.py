"""A cluster of real processes, started with the deployment commands, each in its own network namespace."""

import http.client
import json
import os
import secrets
import shutil
import signal
import ssl
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .certificates import CertificateAuthority
from .history import POOL_NAME
from .network import Network
from .volume import Volume

PORT = 19400
RECOVERY_TIMEOUT_SECONDS = 120


def wait_until(condition: Callable[[], bool], description: str, start_time: float | None = None) -> None:
    """The timeout begins at `start_time`, a value of time.monotonic(), or by default now."""
    deadline = (time.monotonic() if start_time is None else start_time) + RECOVERY_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {RECOVERY_TIMEOUT_SECONDS} s waiting until {description}")
        time.sleep(0.3)


@dataclass
class Node:
    node_id: str
    role: str
    host: str
    data_directory: Path
    log_path: Path
    launcher: Path
    # None if the cluster has no TLS.
    tls_context: ssl.SSLContext | None
    volume: Volume | None = None
    process: subprocess.Popen[bytes] | None = None

    def get_address(self) -> str:
        return f"{self.host}:{PORT}"

    def send_signal(self, signal_number: int) -> None:
        if self.process:
            self.process.send_signal(signal_number)

    def kill_process(self, signal_number: int = signal.SIGKILL) -> None:
        process, self.process = self.process, None
        if process:
            process.send_signal(signal_number)
            process.wait()

    def count_log_matches(self, text: str) -> int:
        return self.log_path.read_bytes().count(text.encode())

    def list_quarantines(self) -> list[Path]:
        return [*self.data_directory.glob("quarantine*"), *self.data_directory.glob("zookeeper/quarantine*")]

    def has_exited(self) -> bool:
        return self.process is not None and self.process.poll() is not None

    def is_ready(self) -> bool:
        if self.process and self.process.poll() is not None:
            raise RuntimeError(f"{self.node_id} exited by itself with code {self.process.returncode}")
        connection = http.client.HTTPConnection(self.host, PORT + 1, timeout=2)
        if self.tls_context:
            connection = http.client.HTTPSConnection(self.host, PORT + 1, timeout=2, context=self.tls_context)
        try:
            connection.request("GET", "/ready")
            return connection.getresponse().status == 200
        except (OSError, http.client.HTTPException):
            return False
        finally:
            connection.close()


class Cluster:
    def __init__(
        self,
        launcher: Path,
        output_directory: Path,
        group_count: int,
        storage_options: list[str],
        uses_tls: bool,
        uses_volumes: bool,
    ) -> None:
        # The launcher of commands and of new nodes.
        self.launcher = launcher
        # True while `launcher` is that of release 0.1.0.
        self.is_first_release = False
        self.output_directory = output_directory
        self.storage_options = storage_options
        self.uses_volumes = uses_volumes
        self.authority = CertificateAuthority(output_directory / "certificates") if uses_tls else None
        self.tls_options = [f"--tls-ca={self.authority.certificate_path}"] if self.authority else []
        self.network = Network()
        self.password = secrets.token_hex(16)
        self.environment = os.environ | {
            "SHARDGATE_CLUSTER_SECRET": secrets.token_hex(16),
            "SHARDGATE_ADMIN_SECRET": secrets.token_hex(16),
            "SHARDGATE_CLIENT_PASSWORD": self.password,
        }
        self.nodes: dict[str, Node] = {}
        self.coordinators = self.create_nodes("coordinator", "coordinator")
        self.routers = self.create_nodes("router", "router")
        self.groups = [self.create_nodes("storage", f"storage-{index}") for index in range(group_count)]
        self.coordinator_option = "--coordinator=" + ",".join(node.get_address() for node in self.coordinators)

    def create_nodes(self, role: str, id_prefix: str) -> list[Node]:
        return [self.create_node(role, f"{id_prefix}-{index}") for index in range(3)]

    def create_node(self, role: str, node_id: str) -> Node:
        """A node with a known `node_id` gets a host and a directory of its own, and replaces the former in `nodes`."""
        host = self.network.add_host()
        name = f"{node_id}@{host}" if node_id in self.nodes else node_id
        directory = self.output_directory / "data" / name
        log_path = self.output_directory / f"{name}.log"
        tls_context = None
        if self.authority:
            self.authority.issue_certificate(host)
            tls_context = ssl.create_default_context(cafile=self.authority.certificate_path)
        volume = Volume(directory) if self.uses_volumes and role != "router" else None
        self.nodes[node_id] = Node(
            node_id, role, host, directory / "current", log_path, self.launcher, tls_context, volume
        )
        return self.nodes[node_id]

    def remove_node(self, node: Node) -> None:
        node.kill_process()
        shutil.rmtree(node.data_directory)
        if node.volume:
            node.volume.unmount_volume()
        if self.nodes[node.node_id] is node:
            del self.nodes[node.node_id]

    def start_node(self, node: Node) -> None:
        command = [*self.network.get_command_prefix(node.host), str(node.launcher), node.role]
        command += [f"--node-id={node.node_id}", f"--listen={node.get_address()}", self.coordinator_option]
        command += ["--enable-fault-injection", "--cores=2", "--memory=512MiB", *self.tls_options]
        if self.authority:
            certificate_path, key_path = self.authority.get_host_paths(node.host)
            command += [f"--tls-certificate={certificate_path}", f"--tls-key={key_path}"]
        if node.role == "router":
            command += [] if self.is_first_release else ["--allow-plain-increments"]
        else:
            command.append(f"--data-dir={node.data_directory}")
        if node.role == "storage":
            command += self.storage_options
        with node.log_path.open("a") as log_file:
            # Linux divides CPU time by session (autogroup), so nodes in one session would share one process's time.
            node.process = subprocess.Popen(
                command, env=self.environment, stdout=log_file, stderr=log_file, start_new_session=True
            )

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [str(self.launcher), *arguments, self.coordinator_option, *self.tls_options, "--json"]
        return subprocess.run(command, env=self.environment, capture_output=True, text=True, check=False)

    def get_status(self) -> Any:
        """Returns None if no coordinator answers."""
        result = self.run_command("status")
        return json.loads(result.stdout) if result.returncode == 0 else None

    def list_primary_ids(self) -> list[str]:
        status = self.get_status()
        return [group["primary"] for group in status["groups"]] if status else []

    def start_cluster(self, shard_count: int, pool_shard_count: int) -> None:
        for node in self.nodes.values():
            self.start_node(node)
        for group in self.groups:
            members = ",".join(node.node_id for node in group)
            self.run_until_success("group", "add", f"--nodes={members}")
        pool_options = [f"--pool={POOL_NAME}={pool_shard_count}"] if pool_shard_count else []
        self.run_until_success("cluster", "init", f"--shards={shard_count}", *pool_options)
        self.wait_until_recovered(list(self.nodes.values()))

    def run_until_success(self, *arguments: str) -> str:
        """Returns the output of the successful run."""
        results: list[subprocess.CompletedProcess[str]] = []

        def has_succeeded() -> bool:
            results.append(self.run_command(*arguments))
            return results[-1].returncode == 0

        try:
            wait_until(has_succeeded, f"{' '.join(arguments)} succeeds")
        except TimeoutError as error:
            raise TimeoutError(f"{error}; the last attempt printed {results[-1].stderr!r}") from None
        return results[-1].stdout

    def wait_until_recovered(self, nodes: list[Node], start_time: float | None = None) -> None:
        """Waits until all `nodes` are ready, and every group that contains one of them is healthy."""
        for node in nodes:
            wait_until(node.is_ready, f"{node.node_id} is ready", start_time)
        group_ids = [index for index, group in enumerate(self.groups) if group[0] in nodes]

        def is_healthy() -> bool:
            status = self.get_status()
            return bool(status) and set(group_ids) <= {group["id"] for group in status["groups"] if group["healthy"]}

        if group_ids:
            wait_until(is_healthy, f"groups {group_ids} are healthy", start_time)

    def kill_processes(self) -> None:
        for node in list(self.nodes.values()):
            node.kill_process()
            if node.volume:
                node.volume.unmount_volume()
