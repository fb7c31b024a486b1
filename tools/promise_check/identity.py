"""Faults that test which process and which disk count as a member, and which followers count for commits."""

import random
import shutil
import signal
import time

from .cluster import Node, wait_until
from .faults import FaultDriver

FAULTS = [
    *["duplicate process", "cloned disk", "unmounted volume", "primary restart without a follower"] * 2,
    *["kill", "kill three", "isolate with router", "old disk"],
]
REPLACED_DISK_MESSAGE = "was replaced by"
SUPERSEDED_MESSAGE = "was superseded"
# A primary excludes a follower from the commit set after 2 s of silence.
EXCLUSION_SECONDS = 4


class IdentityDriver(FaultDriver):
    def list_faults(self, node: Node) -> list[str]:
        return FAULTS if node.role == "storage" else super().list_faults(node)

    def apply_fault(self, fault: str, node: Node, nodes: list[Node], duration: float, generator: random.Random) -> None:
        match fault:
            case "duplicate process" | "cloned disk":
                self.start_duplicate(node, nodes, fault == "cloned disk", duration, generator)
            case "unmounted volume":
                self.restart_without_volume(node, duration)
            case "primary restart without a follower":
                self.restart_without_follower(nodes, duration, generator)
            case _:
                super().apply_fault(fault, node, nodes, duration, generator)

    def start_duplicate(
        self, node: Node, nodes: list[Node], is_cloned: bool, duration: float, generator: random.Random
    ) -> None:
        """Starts a successor of `node` on a new host. The former process then runs while a second member fails."""
        successor = self.cluster.create_node("storage", node.node_id)
        node.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        if is_cloned:
            shutil.copytree(node.data_directory, successor.data_directory)
        self.cluster.start_node(successor)
        if generator.random() < 0.5:
            # The clone becomes old meanwhile. The coordinator refuses the successor while the former process answers.
            node.send_signal(signal.SIGCONT)
            time.sleep(duration + 2)
            node.send_signal(signal.SIGSTOP)
        nodes[nodes.index(node)] = successor
        self.cluster.wait_until_recovered(nodes)
        other_node = self.select_node([member for member in nodes if member is not successor], generator)
        # The cut delays the moment at which the former process learns of its successor.
        with self.cluster.network.cut_links([(peer.host, node.host) for peer in self.cluster.coordinators]):
            successor.send_signal(signal.SIGSTOP)
            node.send_signal(signal.SIGCONT)
            time.sleep(generator.uniform(0.5, 3))
            other_node.kill_process()
            successor.send_signal(signal.SIGCONT)
            time.sleep(min(duration, 4))
        self.cluster.start_node(other_node)
        wait_until(node.has_exited, f"the former process of {node.node_id} at {node.host} exits")
        if not node.count_log_matches(SUPERSEDED_MESSAGE):
            raise RuntimeError(f"{node.log_path} does not contain {SUPERSEDED_MESSAGE!r}")
        self.cluster.remove_node(node)

    def restart_without_volume(self, node: Node, duration: float) -> None:
        """Runs `node` on an empty directory and then on its volume. If that is refused, it returns to the directory."""
        unmounted_directory = node.data_directory.with_suffix(".unmounted")
        unmounted_directory.mkdir()

        def restart_on_other_directory() -> None:
            node.kill_process()
            former_directory = node.data_directory.rename(node.data_directory.with_suffix(".former"))
            unmounted_directory.rename(node.data_directory)
            former_directory.rename(unmounted_directory)
            self.cluster.start_node(node)

        refusal_count = node.count_log_matches(REPLACED_DISK_MESSAGE)

        def is_refused() -> bool:
            return node.count_log_matches(REPLACED_DISK_MESSAGE) > refusal_count

        restart_on_other_directory()
        time.sleep(duration + 2)
        restart_on_other_directory()
        wait_until(lambda: is_refused() or node.is_ready(), f"the volume of {node.node_id} is accepted or refused")
        self.log_event("volume refused" if is_refused() else "volume accepted", node.node_id)
        if is_refused():
            restart_on_other_directory()
        shutil.rmtree(unmounted_directory)

    def restart_without_follower(self, nodes: list[Node], duration: float, generator: random.Random) -> None:
        """Restarts the primary while a follower is down. That follower then returns just as another member fails."""
        primary_ids = self.cluster.list_primary_ids()
        follower, other_follower, primary = sorted(
            generator.sample(nodes, 3), key=lambda node: node.node_id in primary_ids
        )
        follower.kill_process()
        time.sleep(generator.uniform(EXCLUSION_SECONDS / 2, EXCLUSION_SECONDS * 2))
        self.restart_nodes("kill", primary, nodes, 0)
        time.sleep(duration + EXCLUSION_SECONDS)
        # Concurrent faults of the coordinators can delay the exclusion or the appointment, so this is only counted.
        self.log_event(
            "rejoined without a follower" if primary.is_ready() else "waited for a follower", primary.node_id
        )
        failed_node = generator.choice([primary, other_follower])
        failed_node.kill_process()
        self.cluster.start_node(follower)
        time.sleep(duration + EXCLUSION_SECONDS)
        self.cluster.start_node(failed_node)
