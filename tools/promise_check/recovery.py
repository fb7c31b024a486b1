"""Forced recoveries that lose acknowledged writes, and a load that reads with the token of every write."""

import asyncio
import json
import random
import shutil
import time
from dataclasses import replace

from .client import RecordingClient, Session
from .entries import NO_SEQUENCE, get_sequence
from .faults import Action, FaultDriver
from .history import Attempt
from .recovery_checker import MAX_REPLICATION_LAG_SECONDS
from .recovery_trades import RecoveryTradeWorkload
from .workload import TRADER_COUNT, WORKER_COUNT, LoadSettings, Workload


class RecoveryDriver(FaultDriver):
    def list_fault_actions(self) -> list[Action]:
        return [self.force_recovery]

    def force_recovery(self, generator: random.Random) -> None:
        """Isolates one member, lets the other two acknowledge writes, and deletes their disks."""
        nodes = generator.choice(self.cluster.groups)
        survivor, *lost_nodes = generator.sample(nodes, 3)
        is_primary = survivor.node_id in self.cluster.list_primary_ids()
        self.log_event("forced recovery from a " + ("primary" if is_primary else "follower"), survivor.node_id)
        group_id = self.cluster.groups.index(nodes)
        other_shards = self.list_other_shards(group_id)
        start_time = time.monotonic() - MAX_REPLICATION_LAG_SECONDS
        with self.cluster.network.cut_links(self.select_links("isolate", survivor, nodes, generator)):
            time.sleep(generator.uniform(1, 6))
            for node in lost_nodes:
                node.kill_process()
                shutil.rmtree(node.data_directory)
        if generator.random() < 0.5:
            survivor.kill_process()
            self.cluster.start_node(survivor)
        for node in lost_nodes:
            self.cluster.start_node(node)
        self.cluster.run_until_success("group", "recover", f"--group={group_id}", "--accept-data-loss")
        loss = Attempt("data_loss", "", start_time, time.monotonic())
        self.fault_intervals.append(loss)
        loss.other_shard_ids = sorted(shard_id for shard_id, _ in other_shards & self.list_other_shards(group_id))
        self.cluster.wait_until_recovered(nodes)
        self.record_half_done_trades()
        time.sleep(MAX_REPLICATION_LAG_SECONDS + generator.uniform(1, 5))
        # A restarted member must still know the lost sequences.
        self.inject_fault(generator.choice(["kill", "kill three", "empty disk"]), survivor, nodes, 0.2, generator)
        time.sleep(MAX_REPLICATION_LAG_SECONDS + generator.uniform(1, 5))

    def record_half_done_trades(self) -> None:
        report = json.loads(self.cluster.run_until_success("cluster", "check-trades"))
        lost_keys = {part["lostKey"]: 1 for part in report["halfDoneTrades"]}
        self.log_event("check-trades", f"{len(lost_keys)} lost parts {report['tradeCheckProblem']}")
        self.fault_intervals.append(
            Attempt("half_done_trades", "", time.monotonic(), time.monotonic(), entries=lost_keys)
        )


class RecoveryWorkload(Workload):
    """Each write has a session of its own, which is named after the write and keeps the write's token."""

    def __init__(self, client: RecordingClient, settings: LoadSettings) -> None:
        super().__init__(client, settings)
        self.write_sessions: list[tuple[str, Session]] = []
        self.trade_workloads = []
        self.recovery_trades = RecoveryTradeWorkload(client, self.players[-TRADER_COUNT:])

    async def read_with_token(self, player: str, session: Session) -> Attempt:
        return await self.client.send_read(player, session.copy_session())

    async def run_worker(self) -> None:
        while self.client.get_time() < self.settings.duration_seconds:
            write = self.create_write(self.select_player(), has_request_id=True)
            session = replace(self.create_session(), name=write.write_id)
            attempt = await self.client.send_write(write, session)
            # The reply to a duplicate has no sequence.
            has_sequence = any(get_sequence(entry) != NO_SEQUENCE for entry in session.entries.entries.values())
            if attempt.outcome == "OK" and (has_sequence or not session.is_multiplexed):
                self.write_sessions.append((write.player, session))
            if self.write_sessions:
                await self.read_with_token(*self.generator.choice(self.write_sessions))
            await asyncio.sleep(self.generator.expovariate(self.settings.operations_per_second / WORKER_COUNT / 2))

    async def run_load(self) -> None:
        await asyncio.gather(
            self.recovery_trades.run_load(self.settings.duration_seconds),
            *(leases.run_load(self.settings.duration_seconds) for leases in self.lease_workloads),
            *(self.run_worker() for _ in range(WORKER_COUNT)),
        )

    async def read_final_state(self) -> None:
        await super().read_final_state()
        await self.recovery_trades.read_final_state()
        for player, session in self.write_sessions:
            await self.read_with_token(player, session)
