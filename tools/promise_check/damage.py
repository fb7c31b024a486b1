"""Bit flips in the files of storage nodes and coordinators. A set of three has one damaged member at a time."""

import random
import shutil
import signal
import time
from pathlib import Path

from .cluster import Node, wait_until
from .faults import FaultDriver

SCRUB_OPTIONS = ["--scrub-interval=10s", "--scrub-rate=64MiB"]
FILE_PATTERNS_BY_ROLE = {
    "storage": {
        "bit flip in a table file": ["live/stores/*/*.sst"],
        "bit flip in a store's metadata": [f"live/stores/*/{name}" for name in ("MANIFEST-*", "CURRENT", "FORMAT")],
        "bit flip in the log": ["live/log/*.log"],
        "bit flip in a state file": ["live/state/*", "coordinators"],
    },
    "coordinator": {
        "bit flip in the log": ["zookeeper/version-2/log.*"],
        "bit flip in a snapshot": ["zookeeper/version-2/snapshot.*"],
        "bit flip in a state file": ["zookeeper/version-2/*Epoch", "zookeeper/*", "*"],
    },
}
OTHER_FAULTS_BY_ROLE = {
    "storage": ["bit flip in a table file", "kill", "kill three", "empty disk"],
    "coordinator": ["kill", "kill three"],
}


def list_files(node: Node, patterns: list[str]) -> list[Path]:
    paths = (path for pattern in patterns for path in node.data_directory.glob(pattern))
    return sorted(path for path in paths if path.is_file() and path.stat().st_size)


def flip_random_bit(path: Path, generator: random.Random) -> int:
    """Returns the byte offset. The zeros at the end of a preallocated file are left out."""
    with path.open("r+b") as file:
        content = file.read()
        offset = generator.randrange(max(1, len(content.rstrip(b"\0"))))
        file.seek(offset)
        file.write(bytes([content[offset] ^ 1 << generator.randrange(8)]))
    return offset


class DamageDriver(FaultDriver):
    def list_faults(self, node: Node) -> list[str]:
        if node.role == "router":
            return super().list_faults(node)
        return [*FILE_PATTERNS_BY_ROLE[node.role], *OTHER_FAULTS_BY_ROLE[node.role]]

    def apply_fault(self, fault: str, node: Node, nodes: list[Node], duration: float, generator: random.Random) -> None:
        if not fault.startswith("bit flip"):
            super().apply_fault(fault, node, nodes, duration, generator)
            return
        path = self.damage_file(node, FILE_PATTERNS_BY_ROLE[node.role][fault], generator)
        is_table_file = path is not None and path.suffix == ".sst"
        # Only table files are read by a running process.
        if not is_table_file or generator.random() < 0.3:
            time.sleep(min(duration, 4))
            self.restart_nodes(generator.choice(["kill", "kill", "kill three"]), node, nodes, 0)
        if path and is_table_file:
            wait_until(lambda: not path.exists(), f"a repair, move or compaction removes {path}")
            # The coordinator reports a healthy group until it receives the next heartbeat.
            time.sleep(1)

    def damage_file(self, node: Node, patterns: list[str], generator: random.Random) -> Path | None:
        """Returns None if no file matches `patterns`. The process is paused, so that it deletes no file meanwhile."""
        node.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        try:
            if not (paths := list_files(node, patterns)):
                return None
            path = generator.choice(paths)
            self.log_event("flipped bit", f"{path} offset={flip_random_bit(path, generator)}")
            return path
        finally:
            node.send_signal(signal.SIGCONT)

    def check_quarantines(self, fault: str, node: Node, nodes: list[Node]) -> None:
        """Deletes the quarantines of the damaged node as the manual allows. No other node may have one."""
        if fault.startswith("bit flip"):
            for directory in node.list_quarantines():
                self.delete_quarantine(node, directory)
        super().check_quarantines(fault, node, nodes)

    def delete_quarantine(self, node: Node, directory: Path) -> None:
        def is_deletable() -> bool:
            problems = (self.cluster.get_status() or {}).get("problems", [])
            expected_parts = (node.node_id, directory.name, "may be deleted")
            return not directory.exists() or any(all(part in text for part in expected_parts) for text in problems)

        if node.role == "storage":
            wait_until(is_deletable, f"status allows the deletion of {directory}")
        self.log_event(f"{node.role} quarantine", str(directory))
        # A node deletes the quarantine of a repaired store by itself.
        shutil.rmtree(directory, ignore_errors=True)
