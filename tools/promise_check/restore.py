"""Backups of a cluster that is killed under load, and their restores as new clusters."""

import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from .cluster import Node
from .faults import Action
from .history import Attempt
from .recovery import RecoveryDriver

# The time in which the load reads the replies that a killed router has sent.
REPLY_DELIVERY_SECONDS = 2


class RestoreDriver(RecoveryDriver):
    def list_fault_actions(self) -> list[Action]:
        return [self.back_up_and_restore]

    def back_up_and_restore(self, generator: random.Random) -> None:
        """The backup has two or three members of each group. Only later writes may be lost."""
        backup_directory = self.cluster.output_directory / "data" / "backup"
        members = [node for nodes in self.cluster.groups for node in generator.sample(nodes, generator.choice([2, 3]))]
        backup_time = self.kill_all_nodes()
        for node in [*members, *self.cluster.coordinators]:
            shutil.copytree(
                node.data_directory, backup_directory / node.node_id, ignore=shutil.ignore_patterns("reserve", "native")
            )
        manifest_path = backup_directory / "manifest.json"
        subprocess.run(
            [self.cluster.launcher, "backup", "inspect", f"--manifest={manifest_path}", backup_directory], check=True
        )
        self.start_all_nodes()
        time.sleep(generator.uniform(2, 6))

        self.log_event("restore", " ".join(node.node_id for node in members))
        restore_time = self.kill_all_nodes()
        self.fault_intervals.append(Attempt("data_loss", "", backup_time, restore_time))
        self.fault_intervals.append(Attempt("restore", "", restore_time, restore_time))
        self.restore_members(members, manifest_path)
        shutil.rmtree(backup_directory)
        self.start_all_nodes()
        time.sleep(generator.uniform(8, 15))

    def restore_members(self, members: list[Node], manifest_path: Path) -> None:
        for node in self.cluster.nodes.values():
            if node.role != "router":
                shutil.rmtree(node.data_directory)
        for node in self.cluster.coordinators:
            self.cluster.start_node(node)
        for node in members:
            shutil.move(manifest_path.with_name(node.node_id), node.data_directory)
        directory_options = [f"--data-dir={node.data_directory}" for node in members]
        self.cluster.run_until_success("cluster", "restore", f"--manifest={manifest_path}", *directory_options)

    def kill_all_nodes(self) -> float:
        """Returns a time after the last reply."""
        for node in self.cluster.nodes.values():
            node.send_signal(signal.SIGKILL)
        for node in self.cluster.nodes.values():
            node.kill_process()
        time.sleep(REPLY_DELIVERY_SECONDS)
        return time.monotonic()

    def start_all_nodes(self) -> None:
        nodes = list(self.cluster.nodes.values())
        for node in nodes:
            if not node.process:
                self.cluster.start_node(node)
        self.cluster.wait_until_recovered(nodes)
