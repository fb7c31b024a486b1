"""Random faults on a cluster that starts as release 0.1.0, and is stopped once under load for its upgrade."""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .cluster import Cluster
from .faults import Action, FaultDriver


class UpgradeDriver(FaultDriver):
    def __init__(
        self, new_launcher: Path, cluster: Cluster, seed: int, duration_seconds: float, fault_free_seconds: float
    ) -> None:
        self.new_launcher = new_launcher
        super().__init__(cluster, seed, duration_seconds, fault_free_seconds)

    def list_fault_actions(self) -> list[Action]:
        return [*super().list_fault_actions(), self.upgrade_cluster]

    def upgrade_cluster(self, generator: random.Random) -> None:
        """Moves, pauses and packet loss continue. Three processes are killed again during their first start."""
        time.sleep((self.end_time - time.monotonic()) * generator.uniform(0.2, 0.4))
        with self.lock_node_sets(*self.node_sets):
            nodes = generator.sample(list(self.cluster.nodes.values()), len(self.cluster.nodes))
            stop_signal = generator.choice([signal.SIGKILL, signal.SIGTERM])
            self.log_event("upgrade", f"after {stop_signal.name}")
            with ThreadPoolExecutor(len(nodes)) as executor:
                list(executor.map(lambda node: node.kill_process(stop_signal), nodes))
            self.cluster.launcher, self.cluster.is_first_release = self.new_launcher, False
            for node in nodes:
                node.launcher = self.new_launcher
                self.cluster.start_node(node)
            for node in nodes[:3]:
                time.sleep(generator.uniform(0, 1.5))
                node.kill_process()
                self.cluster.start_node(node)
            self.cluster.wait_until_recovered(nodes)
            self.cluster.run_until_success("cluster", "upgrade")
            self.log_event("upgraded", "")
        time.sleep(max(0, self.end_time - time.monotonic()))
