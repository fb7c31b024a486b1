"""Faults that coincide with the owner switch of a move.

A switch lasts a few milliseconds, so random faults rarely meet one. This driver moves several shards without a break,
and delays every commit, so that the switches cover a large share of the time.
"""

import itertools
import random
import time
from collections.abc import Iterator
from functools import partial

from .cluster import Node
from .faults import Action, FaultDriver
from .history import list_path

MOVING_SHARD_COUNT = 4
FAULTS = ["kill", "kill", "kill three", "pause", "isolate", "isolate with router", "cut from group", "cut one way"]


class HandoffDriver(FaultDriver):
    def list_move_actions(self) -> list[Action]:
        group_ids = range(len(self.cluster.groups))
        return [
            partial(self.move_to_next_group, shard, itertools.cycle(group_ids)) for shard in range(MOVING_SHARD_COUNT)
        ]

    def list_fault_actions(self) -> list[Action]:
        actions = (self.delay_commits, self.inject_short_fault)
        return [
            self.abort_move_after_delay,
            *(partial(action, nodes) for nodes in self.cluster.groups for action in actions),
        ]

    def move_to_next_group(self, root_id: int, group_ids: Iterator[int], _: random.Random) -> None:
        """After a split, moves one of the descendants. Shard 0 is not moved before the first split."""
        if root_id == 0 and self.has_splits and not self.event_counts["split completed"]:
            time.sleep(0.5)
            return
        shard = min((shard_id for shard_id in self.shard_ids if list_path(shard_id)[0] == root_id), default=root_id)
        self.move_shard(f"--shard={shard}", f"--to-group={next(group_ids)}", "--max-freeze=5s")

    def abort_move_after_delay(self, generator: random.Random) -> None:
        time.sleep(generator.uniform(2, 6))
        self.abort_move(generator)

    def delay_commits(self, nodes: list[Node], generator: random.Random) -> None:
        delay_option = f"--receive-delay={generator.choice([0, 20, 100, 100, 200])}ms"
        for node in nodes:
            self.cluster.run_command("fault", "lag", f"--node={node.node_id}", "--timeout=2s", delay_option)
        time.sleep(generator.uniform(5, 10))

    def inject_short_fault(self, nodes: list[Node], generator: random.Random) -> None:
        node = self.select_node(nodes, generator)
        # The moves that waited for the previous fault need this time to reach their switch.
        time.sleep(generator.uniform(0.5, 6))
        self.inject_fault(generator.choice(FAULTS), node, nodes, generator.choice([0.1, 0.5, 2, 3]), generator)
