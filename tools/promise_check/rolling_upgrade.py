"""Random faults on a cluster that is upgraded one process at a time, rolled back, and upgraded again."""

import random
import signal
import time
from pathlib import Path

from .cluster import Cluster, Node, wait_until
from .faults import Action, FaultDriver


class RollingUpgradeDriver(FaultDriver):
    def __init__(
        self, new_launcher: Path, cluster: Cluster, seed: int, duration_seconds: float, fault_free_seconds: float
    ) -> None:
        self.steps = [("upgrade", new_launcher), ("rollback", cluster.launcher), ("second upgrade", new_launcher)]
        self.has_raised_format_level = False
        super().__init__(cluster, seed, duration_seconds, fault_free_seconds)

    def list_fault_actions(self) -> list[Action]:
        return [*super().list_fault_actions(), self.advance_upgrade]

    def list_outdated_nodes(self, nodes: list[Node]) -> list[Node]:
        return [node for node in nodes if node.launcher != self.cluster.launcher]

    def advance_upgrade(self, _: random.Random) -> None:
        """Begins the next step once every set has restarted its processes with the launcher of the previous one."""
        time.sleep(1)
        if self.has_raised_format_level or any(map(self.list_outdated_nodes, self.node_sets)):
            return
        with self.lock_node_sets(*self.node_sets):
            if self.steps:
                event, self.cluster.launcher = self.steps.pop(0)
                self.log_event(event, str(self.cluster.launcher))
            else:
                self.cluster.run_until_success("cluster", "upgrade")
                self.has_raised_format_level = True
                self.log_event("format level raised", "")

    def inject_random_fault(self, nodes: list[Node], remaining_faults: list[str], generator: random.Random) -> None:
        """A set's restarts alternate with its own faults, and overlap those of the other sets."""
        outdated_nodes = self.list_outdated_nodes(nodes)
        for node in generator.sample(outdated_nodes, min(len(outdated_nodes), generator.choice([1, 2, 2]))):
            with self.lock_node_sets(nodes):
                self.restart_with_launcher(node, nodes)
        super().inject_random_fault(nodes, remaining_faults, generator)

    def restart_with_launcher(self, node: Node, nodes: list[Node]) -> None:
        """Follows docs/operations/upgrades.md."""
        if node.role != "router":
            self.cluster.run_until_success("node", "check-stop", node.node_id)
        if node.role == "coordinator":
            wait_until(
                lambda: len(list(filter(None, self.cluster.list_primary_ids()))) == len(self.cluster.groups),
                "every group has a primary",
            )
        self.log_event(f"{node.role} release change", f"{node.node_id} {self.cluster.launcher}")
        node.kill_process(signal.SIGTERM)
        node.launcher = self.cluster.launcher
        self.cluster.start_node(node)
        self.cluster.wait_until_recovered(nodes)

    def list_missing_events(self) -> list[str]:
        return super().list_missing_events() + ([] if self.has_raised_format_level else ["the end of the upgrade"])
