"""A continuous backup during the faults, its restore into a new cluster, and the check of P8."""

import datetime
import random
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from .checker import PlayerChecker, create_player_checkers, get_position
from .cluster import Cluster
from .history import Attempt, Violation, partition_attempts
from .trades import TRADE_KINDS, TradeChecker

ARCHIVE_KINDS = ("restored_ledger", "restored_wallets")
RESTORE_COUNT = 2


class Archive:
    def __init__(self, cluster: Cluster, seed: int, duration_seconds: float) -> None:
        self.cluster = cluster
        self.generator = random.Random(f"{seed}/archive")
        self.url = f"file://{cluster.output_directory}/data/archive"
        (cluster.output_directory / "data/archive").mkdir()
        cluster.run_until_success("backup", "start", f"--to={self.url}", "--interval=2s")
        # The last restore is that of the latest point.
        self.restore_times = [
            None,
            *(time.time() + self.generator.uniform(0.5, 1) * duration_seconds for _ in range(RESTORE_COUNT - 1)),
        ]

    def verify_archive(self) -> None:
        self.cluster.run_until_success("backup", "verify", f"--from={self.url}")

    def restore_next_point(self) -> bool:
        """Replaces the cluster with a new one, and kills a member during its restore. Returns False if no point is left."""
        if not self.restore_times:
            return False
        if len(self.restore_times) == RESTORE_COUNT:
            self.verify_archive()
        arguments = ["backup", "restore", f"--from={self.url}"]
        if restore_time := self.restore_times.pop():
            arguments.append(f"--time={datetime.datetime.fromtimestamp(restore_time, datetime.UTC):%Y-%m-%dT%H:%M:%SZ}")
        for node in self.cluster.nodes.values():
            node.kill_process()
            if node.role != "router":
                shutil.rmtree(node.data_directory)
        self.cluster.start_cluster(len(self.cluster.groups), 0)
        with ThreadPoolExecutor(1) as executor:
            restore = executor.submit(self.cluster.run_until_success, *arguments)
            time.sleep(self.generator.uniform(1, 4))
            node = self.generator.choice(self.generator.choice(self.cluster.groups))
            node.kill_process()
            self.cluster.start_node(node)
            restore.result()
        self.cluster.wait_until_recovered(list(self.cluster.nodes.values()))
        return True


def check_restore_point(
    attempts: list[Attempt], players: dict[str, PlayerChecker], trades: TradeChecker
) -> Iterator[Violation]:
    """`attempts` are the reads of one restored cluster. It must have what was seen before any of its writes began."""
    ledgers = {
        item.player: item.entries for item in attempts if item.kind == "restored_ledger" and item.outcome == "OK"
    }
    wallets = [item for item in attempts if item.kind == "restored_wallets" and item.outcome == "OK"]
    if not wallets or ledgers.keys() != {item.player for item in attempts if item.player} or not any(ledgers.values()):
        yield Violation("restored state unreadable or empty", attempts[-1:])
        return
    for player, ledger in ledgers.items():
        if not ledger.items() <= (players[player].ledger or {}).items():
            yield Violation("restored write never committed", [], player)
            return
    point_time = max(
        players[player].first_send_times[write_id] for player, ledger in ledgers.items() for write_id in ledger
    )
    for player, ledger in ledgers.items():
        for attempt in players[player].observations:
            is_in_prefix = get_position(attempt) <= len(ledger)
            if attempt.end_time < point_time and not is_in_prefix:
                yield Violation("restore point lacks an earlier write", [attempt], f"point_time {point_time}")
            elif attempt.write_id and is_in_prefix != (attempt.write_id in ledger):
                yield Violation("restored state is no prefix", [attempt])
    yield from trades.check_view(wallets[-1])
    for attempt in trades.answered:
        is_ahead = any(position > wallets[-1].entries[trader] for trader, position in attempt.entries.items())
        if attempt.end_time < point_time and is_ahead:
            yield Violation("restore point lacks an earlier write", [attempt, wallets[-1]], f"point_time {point_time}")


def check_restore_points(attempts: list[Attempt], history: list[Attempt]) -> Iterator[Violation]:
    """`attempts` are those of ARCHIVE_KINDS, and `history` is the original cluster's."""
    trade_attempts, history = partition_attempts(history, TRADE_KINDS)
    players, trades = create_player_checkers(history), TradeChecker(trade_attempts)
    # check_trades reports the violations of this step.
    list(trades.build_states())
    point_attempts: list[Attempt] = []
    for attempt in attempts:
        point_attempts.append(attempt)
        # The wallets are read last.
        if attempt.kind == "restored_wallets" and (attempt.outcome == "OK" or attempt is attempts[-1]):
            yield from check_restore_point(point_attempts, players, trades)
            point_attempts = []
