"""Moves, lag and faults for a local cluster. Each group, the coordinators and the routers fail concurrently.

The faults stay within the documented limits: a set of three recovers completely before its next fault, so it never has
two old or empty disks at once, unless all three coordinators lose theirs.
"""

import json
import math
import random
import shutil
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

from .checker import MAX_SPACE_REPORT_SECONDS
from .cluster import RECOVERY_TIMEOUT_SECONDS, Cluster, Node, wait_until
from .history import Attempt

MOVE_TIMEOUT_SECONDS = 180
# These give the whole load children to read.
INITIAL_SPLIT_COUNT = 4
ENDED_PHASES = ("completed", "aborted")
PROCESS_FAULTS = ["kill", "terminate", "pause", "isolate", "cut one way", "cut random links"]
# "old disk" is drawn twice as often as each other fault.
STATE_FAULTS = ["kill two", "kill three", "old disk", "old disk", "empty disk"]
NETWORK_FAULTS = ("isolate", "isolate with router", "cut one way", "cut random links", "cut from group")
VOLUME_FAULTS = ["full disk", "full disk", "two full disks", "three full disks"]
FULL_VOLUME_COUNTS = {"full disk": 1, "two full disks": 2, "three full disks": 3}
STORAGE_FAULTS = ["isolate with router", "cut from group", "switchover", "replace", "empty coordinators during a join"]
DISK_LOSS_FAULTS = (
    *("empty disk", "empty coordinators during a join", "replace"),
    *("duplicate process", "cloned disk", "unmounted volume"),
)
COORDINATOR_LOSS_FAULTS = ("three empty disks", "three empty disks with restarts", "empty coordinators during a join")
# This exceeds the duration of each fault that stops a process.
UNAIDED_REBUILD_SECONDS = 20
FAULTS_BY_ROLE = {
    "router": PROCESS_FAULTS,
    "coordinator": [*PROCESS_FAULTS, *STATE_FAULTS, "three empty disks", "three empty disks with restarts"],
    "storage": [*PROCESS_FAULTS, *STATE_FAULTS, *STORAGE_FAULTS],
}

Action = Callable[[random.Random], None]


class FaultDriver:
    def __init__(self, cluster: Cluster, seed: int, duration_seconds: float, fault_free_seconds: float) -> None:
        self.cluster = cluster
        self.start_time = time.monotonic()
        self.end_time = self.start_time + duration_seconds
        self.event_counts: Counter[str] = Counter()
        self.failures: list[str] = []
        self.has_splits = False
        # The shards that the last status has listed after a split.
        self.shard_ids: list[int] = []
        # The intervals that the checker needs. Their times are those of time.monotonic().
        self.fault_intervals: list[Attempt] = []
        # Contains a group only until it has recovered from its fault.
        self.faults_by_group_id: dict[int, str] = {}
        self.node_sets = (*cluster.groups, cluster.coordinators, cluster.routers)
        # A fault that starts a process holds the lock of its set until that set has recovered.
        self.restart_locks = [threading.Lock() for _ in self.node_sets]
        # The load's clock starts slightly later than this one.
        fault_delay = fault_free_seconds + 1
        loops = [(action, 0.0) for action in self.list_move_actions()]
        loops += [(action, fault_delay) for action in self.list_fault_actions()]
        self.threads = [
            threading.Thread(target=self.run_loop, args=(action, delay, random.Random(f"{seed}/{index}")), daemon=True)
            for index, (action, delay) in enumerate(loops)
        ]
        for thread in self.threads:
            thread.start()

    def start_splits(self, seed: int, split_count: int) -> None:
        """Spreads about `split_count` splits over the run, after INITIAL_SPLIT_COUNT at its start."""
        self.has_splits = True
        action = partial(self.split_random_shard, (self.end_time - self.start_time) / split_count)
        thread = threading.Thread(target=self.run_loop, args=(action, 0, random.Random(f"{seed}/splits")), daemon=True)
        self.threads.append(thread)
        thread.start()

    def split_random_shard(self, mean_interval_seconds: float, generator: random.Random) -> None:
        if self.event_counts["split completed"] >= INITIAL_SPLIT_COUNT:
            time.sleep(generator.uniform(0, 2 * mean_interval_seconds))
        status = self.cluster.get_status() or {"shards": [], "moves": []}
        moving_ids = {move["shard"] for move in status["moves"] if move["phase"] not in ENDED_PHASES}
        # The split of a moving shard is refused.
        if shards := [shard for shard in status["shards"] if shard["id"] not in moving_ids]:
            shard_option = f"--shard={generator.choice(shards)['id']}"
            result = self.cluster.run_command("split", shard_option, "--timeout=20s")
            event = "split completed" if result.returncode == 0 else "split refused"
            self.log_event(event, f"{shard_option} {result.stderr.strip()}")
            self.shard_ids = [shard["id"] for shard in (self.cluster.get_status() or status)["shards"]]

    def list_missing_events(self) -> list[str]:
        """Returns what the run had to achieve, but has not."""
        return ["a completed split"] if self.has_splits and not self.event_counts["split completed"] else []

    def list_move_actions(self) -> list[Action]:
        """Each action of this list and of the next is repeated on a thread of its own."""
        return [self.move_random_shard, self.move_random_shard]

    def list_fault_actions(self) -> list[Action]:
        return [
            self.inject_lag,
            self.run_operator_command,
            *(partial(self.inject_random_fault, nodes, []) for nodes in self.node_sets),
        ]

    def run_loop(self, action: Action, delay: float, generator: random.Random) -> None:
        time.sleep(delay)
        try:
            while time.monotonic() < self.end_time:
                action(generator)
        except Exception as error:  # noqa: BLE001 - any failure of a driver thread must fail the run.
            self.failures.append(repr(error))
            self.log_event("driver failure", repr(error))

    def log_event(self, event: str, detail: str) -> None:
        self.event_counts[event] += 1
        with (self.cluster.output_directory / "events.log").open("a") as log_file:
            log_file.write(f"{time.strftime('%T')} {time.monotonic() - self.start_time:8.2f} {event}: {detail}\n")

    def wait_for_recovery(self) -> list[Attempt]:
        """Returns `fault_intervals`."""
        for thread in self.threads:
            thread.join()
        self.failures += [f"the run has ended before {event}" for event in self.list_missing_events()]
        try:
            self.cluster.wait_until_recovered(list(self.cluster.nodes.values()))
        except (TimeoutError, RuntimeError) as error:
            self.failures.append(repr(error))
        return self.fault_intervals

    def move_random_shard(self, generator: random.Random) -> None:
        status = self.cluster.get_status()
        # Coordinators that have lost their disks list only what the groups have reported so far.
        if not status or not status["shards"] or len(status["groups"]) < len(self.cluster.groups):
            return
        # Half of the moves use three shards, so that those return to groups that held them before.
        shard = generator.choice(status["shards"][: generator.choice([3, None])])
        target = generator.choice([group["id"] for group in status["groups"] if group["id"] != shard["group"]])
        self.move_shard(f"--shard={shard['id']}", f"--to-group={target}")

    def move_shard(self, *arguments: str) -> None:
        start_time = time.monotonic()
        result = self.cluster.run_command("move", *arguments, f"--timeout={MOVE_TIMEOUT_SECONDS}s")
        detail = f"{' '.join(arguments)} after {time.monotonic() - start_time:.1f} s {result.stderr.strip()}"
        self.log_event("move completed" if result.returncode == 0 else "move refused or aborted", detail)
        if time.monotonic() - start_time > MOVE_TIMEOUT_SECONDS:
            raise TimeoutError(f"move did not end: {detail}")

    def abort_move(self, generator: random.Random) -> None:
        status = self.cluster.get_status()
        move_ids = [move["id"] for move in status["moves"] if move["phase"] not in ENDED_PHASES] if status else []
        if move_ids:
            move_id = str(generator.choice(move_ids))
            result = self.cluster.run_command("move", "abort", move_id, "--timeout=10s")
            self.log_event("abort succeeded" if result.returncode == 0 else "abort failed", result.stderr.strip())

    def run_operator_command(self, generator: random.Random) -> None:
        time.sleep(generator.uniform(10, 20))
        drain = ["group", "drain", f"--group={generator.randrange(len(self.cluster.groups))}"]
        command, undo_command = generator.choice(
            [(["balancer", "on"], ["balancer", "off"]), ([*drain, "--timeout=3s"], [*drain, "--cancel"])]
        )
        self.log_event(" ".join(command[:2]), self.cluster.run_command(*command).stderr.strip())
        self.abort_move(generator)
        time.sleep(generator.uniform(0, 8))
        self.cluster.run_until_success(*undo_command)

    def inject_lag(self, generator: random.Random) -> None:
        node = generator.choice(generator.choice(self.cluster.groups))
        option = generator.choice(["--apply-delay", "--receive-delay"])
        arguments = ["fault", "lag", f"--node={node.node_id}", "--timeout=5s"]
        if self.cluster.run_command(*arguments, f"{option}={generator.choice([200, 1000, 5000])}ms").returncode == 0:
            self.log_event("lag", f"{node.node_id} {option}")
        time.sleep(generator.uniform(3, 8))

        def clear_lag() -> bool:
            is_replaced = all(node not in group for group in self.cluster.groups)
            return is_replaced or self.cluster.run_command(*arguments, f"{option}=0s").returncode == 0

        # A delay that outlasted a failed command would keep the node from ever becoming ready.
        wait_until(clear_lag, f"{option} of {node.node_id} is cleared")

    def select_node(self, nodes: list[Node], generator: random.Random) -> Node:
        """Selects a group's primary in two of three calls."""
        primary_ids = self.cluster.list_primary_ids() if nodes[0].role == "storage" else []
        primaries = [node for node in nodes if node.node_id in primary_ids]
        return generator.choice(primaries if primaries and generator.random() < 0.5 else nodes)

    def list_faults(self, node: Node) -> list[str]:
        return FAULTS_BY_ROLE[node.role] + (VOLUME_FAULTS if node.volume else [])

    @contextmanager
    def lock_node_sets(self, *node_sets: list[Node]) -> Iterator[None]:
        with ExitStack() as stack:
            for nodes, lock in zip(self.node_sets, self.restart_locks, strict=True):
                if nodes in node_sets:
                    stack.enter_context(lock)
            yield

    def inject_random_fault(self, nodes: list[Node], remaining_faults: list[str], generator: random.Random) -> None:
        role = nodes[0].role
        time.sleep(generator.uniform(1, 6) if role == "storage" else generator.uniform(4, 14))
        node = self.select_node(nodes, generator)
        # Sampling without replacement lets a short run cover most kinds.
        if not remaining_faults:
            remaining_faults += self.list_faults(node)
        fault = remaining_faults.pop(generator.randrange(len(remaining_faults)))
        self.inject_fault(fault, node, nodes, generator.choice([0.2, 1, 2, 4, 7, 12]), generator)

    def inject_fault(
        self, fault: str, node: Node, nodes: list[Node], duration: float, generator: random.Random
    ) -> None:
        """Returns when `nodes`, the set that contains `node`, has recovered."""
        node_sets = {
            "three empty disks with restarts": [nodes, *self.cluster.groups],
            "empty coordinators during a join": [nodes, self.cluster.coordinators],
        }.get(fault, [nodes])
        starts_process = fault not in ("pause", "switchover", *NETWORK_FAULTS)
        with self.lock_node_sets(*(node_sets if starts_process else [])):
            self.log_event(f"{node.role} {fault}", f"{node.node_id} for {duration} s")
            if node.role == "storage":
                self.faults_by_group_id[self.cluster.groups.index(nodes)] = fault
            self.apply_fault(fault, node, nodes, duration, generator)
            start_time = time.monotonic()
            recovering_nodes = [member for members in node_sets for member in members]
            if fault in COORDINATOR_LOSS_FAULTS:
                self.complete_rebuilds(start_time)
                self.cluster.wait_until_recovered(recovering_nodes, start_time)
            else:
                self.cluster.wait_until_recovered(recovering_nodes)
            if node.role == "storage":
                self.faults_by_group_id.pop(self.cluster.groups.index(nodes), None)
            self.check_quarantines(fault, node, nodes)
        self.log_event("recovered", json.dumps({node.node_id: round(time.monotonic() - start_time, 1)}))

    def check_quarantines(self, fault: str, node: Node, nodes: list[Node]) -> None:
        """No fault of this class damages a file, so a quarantine means that a node wrote or read its files wrongly."""
        for member in nodes:
            for directory in member.list_quarantines():
                raise RuntimeError(f"{member.node_id} created {directory.name} after {fault!r} of {node.node_id}")

    def apply_fault(self, fault: str, node: Node, nodes: list[Node], duration: float, generator: random.Random) -> None:
        match fault:
            case "pause":
                node.send_signal(signal.SIGSTOP)
                time.sleep(duration)
                node.send_signal(signal.SIGCONT)
            case "switchover":
                self.cluster.run_command("group", "switchover", f"--group={self.cluster.groups.index(nodes)}")
            case _ if fault in NETWORK_FAULTS:
                with self.cluster.network.cut_links(self.select_links(fault, node, nodes, generator)):
                    time.sleep(duration)
            case "replace":
                self.replace_member(node, nodes, duration, generator)
            case _ if fault in FULL_VOLUME_COUNTS:
                other_nodes = [other for other in nodes if other is not node]
                self.fill_disks([node, *generator.sample(other_nodes, FULL_VOLUME_COUNTS[fault] - 1)], duration + 8)
            case "three empty disks":
                self.erase_coordinators([], duration)
            case "three empty disks with restarts":
                storage_nodes = [member for group in self.cluster.groups for member in group]
                self.erase_coordinators(generator.sample(storage_nodes, generator.choice([1, 3, 6])), duration)
            case "empty coordinators during a join":
                self.restart_nodes("empty disk", node, nodes, duration)
                time.sleep(generator.uniform(0, 3))
                self.erase_coordinators([], duration)
            case _:
                self.restart_nodes(fault, node, nodes, duration)

    def erase_coordinators(self, restarted_nodes: list[Node], duration: float) -> None:
        """The `restarted_nodes` restart on their own disks while no coordinator runs."""
        killed_nodes = self.cluster.coordinators + restarted_nodes
        for node in killed_nodes:
            node.kill_process()
        for node in self.cluster.coordinators:
            shutil.rmtree(node.data_directory)
        time.sleep(min(duration, 4))
        for node in killed_nodes:
            self.cluster.start_node(node)

    def complete_rebuilds(self, start_time: float) -> None:
        """Forces a recovery only where the runbook requires one. The checker excuses no loss in that recovery."""
        deadline = start_time + UNAIDED_REBUILD_SECONDS

        def are_groups_rebuilt() -> bool:
            groups = (self.cluster.get_status() or {}).get("groups", [])
            rebuilding_groups = [group for group in groups if "rebuilding the group" in group["problem"]]
            for group in rebuilding_groups:
                absent_ids = [name for name in group["members"] if f"{name} sends no heartbeats" in group["problem"]]
                has_lost_disk = self.faults_by_group_id.get(group["id"]) in DISK_LOSS_FAULTS
                if time.monotonic() > deadline and has_lost_disk and (absent_ids or not group["serving"]):
                    options = [f"--group={group['id']}", *(f"--abandon-member={name}" for name in absent_ids)]
                    result = self.cluster.run_command(
                        "group", "recover", "--accept-data-loss", "--timeout=5s", *options
                    )
                    self.log_event("forced recovery without a loss", f"{group['problem']} {result.stderr.strip()}")
            return len(groups) == len(self.cluster.groups) and not rebuilding_groups

        wait_until(are_groups_rebuilt, "the coordinators have rebuilt every group", start_time)

    def fill_disks(self, nodes: list[Node], duration: float) -> None:
        """Restarts each node that exits, as a supervisor would, also while its disk is still full."""
        volumes = [node.volume for node in nodes if node.volume]
        with self.record_full_group(nodes):
            deadline = time.monotonic() + duration
            while time.monotonic() < deadline:
                for volume in volumes:
                    volume.remove_free_space()
                self.restart_exited_nodes(nodes)
                time.sleep(0.5)
            for volume in volumes:
                volume.restore_free_space()
        # A node may still exit for a write that has already failed. Any other one has to resume without a restart.
        for _ in range(10):
            time.sleep(0.5)
            self.restart_exited_nodes(nodes)

    @contextmanager
    def record_full_group(self, nodes: list[Node]) -> Iterator[None]:
        """Records an interval in which NOSPACE is allowed, if `nodes` are at least two members of a group."""
        group_ids = [index for index, group in enumerate(self.cluster.groups) if nodes[0] in group]
        if len(nodes) < 2 or not group_ids:
            yield
            return
        # Polling would miss a shard that moves in and out again, but its generation shows that.
        other_shards = self.list_other_shards(group_ids[0])
        interval = Attempt("full_group", "", time.monotonic(), math.inf)
        self.fault_intervals.append(interval)
        yield
        interval.end_time = time.monotonic()
        time.sleep(MAX_SPACE_REPORT_SECONDS)
        other_shards &= self.list_other_shards(group_ids[0])
        interval.other_shard_ids = sorted(shard_id for shard_id, _ in other_shards)

    def list_other_shards(self, group_id: int) -> set[tuple[int, int]]:
        """Returns the ID and generation of each shard that another group is known to serve."""
        shards = (self.cluster.get_status() or {}).get("shards", [])
        return {
            (shard["id"], shard["generation"]) for shard in shards if shard["served"] and shard["group"] != group_id
        }

    def restart_exited_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            if node.process and node.process.poll() is not None:
                self.log_event(f"{node.role} exit on a full disk", f"{node.node_id} code {node.process.returncode}")
                if node.process.returncode != 1:
                    self.failures.append(f"{node.node_id} exited with code {node.process.returncode}, expected 1")
                self.cluster.start_node(node)

    def replace_member(self, node: Node, nodes: list[Node], duration: float, generator: random.Random) -> None:
        """The replaced member then runs for `duration` with its data: after a restart, or after a pause."""
        new_node = self.cluster.create_node("storage", f"{node.node_id}r")
        self.cluster.start_node(new_node)
        is_paused = generator.random() < 0.5
        if is_paused:
            node.send_signal(signal.SIGSTOP)
        else:
            node.kill_process()
        arguments = [node.node_id, f"--with={new_node.node_id}", f"--timeout={RECOVERY_TIMEOUT_SECONDS}s"]
        self.cluster.run_until_success("node", "replace", *arguments)
        nodes[nodes.index(node)] = new_node
        if is_paused:
            node.send_signal(signal.SIGCONT)
        else:
            self.cluster.start_node(node)
        time.sleep(duration + 2)
        self.cluster.remove_node(node)

    def select_links(
        self, fault: str, node: Node, nodes: list[Node], generator: random.Random
    ) -> list[tuple[str, str]]:
        side = [node.host]
        if fault == "isolate with router":
            side.append(generator.choice(self.cluster.routers).host)
        peers = nodes if fault == "cut from group" else list(self.cluster.nodes.values())
        others = [peer.host for peer in peers if peer.host not in side]
        if fault == "cut random links":
            others = generator.sample(others, len(others) // 2)
        outgoing = [(source, destination) for source in side for destination in others]
        incoming = [(destination, source) for source, destination in outgoing]
        return generator.choice([outgoing, incoming]) if fault == "cut one way" else outgoing + incoming

    def restart_nodes(self, fault: str, node: Node, nodes: list[Node], duration: float) -> None:
        old_directory = node.data_directory.with_suffix(".old")
        if fault == "old disk":
            node.send_signal(signal.SIGSTOP)
            time.sleep(0.1)
            shutil.copytree(node.data_directory, old_directory)
            node.send_signal(signal.SIGCONT)
            time.sleep(duration + 2)
        if fault == "terminate" and (process := node.process):
            process.terminate()
            if (exit_code := process.wait(60)) != 0:
                self.failures.append(f"{node.node_id} exited with code {exit_code} after SIGTERM")
        kill_count = {"kill two": 2, "kill three": 3}.get(fault, 1)
        killed_nodes = [node, *(other for other in nodes if other is not node)][:kill_count]
        for killed_node in killed_nodes:
            killed_node.kill_process()
            if fault in ("old disk", "empty disk"):
                shutil.rmtree(killed_node.data_directory)
        if fault == "old disk":
            old_directory.rename(node.data_directory)
        time.sleep(min(duration, 4))
        for killed_node in killed_nodes:
            self.cluster.start_node(killed_node)
