"""Trades during forced recoveries and restores, and their checks. Each trade is sent once, in a session of its own."""

import asyncio
import itertools
import time
from collections.abc import Iterator

from .client import RecordingClient, Session, build_transaction
from .content import format_key
from .history import (
    RETRYABLE_STATUSES,
    UNKNOWN_STATUSES,
    Attempt,
    RunSettings,
    Violation,
)
from .resp import Command
from .trades import FINAL_TIMEOUT_SECONDS, MEAN_PAUSE_SECONDS, TRADE_WORKER_COUNT

RECOVERY_TRADE_KINDS = ("trade", "trade_read", "trade_ledger", "half_done_trades")
# The gold of a wallet is a field of its ledger.
GOLD_FIELD = "gold"


class RecoveryTradeWorkload:
    def __init__(self, client: RecordingClient, traders: list[str]) -> None:
        self.client = client
        self.generator = client.generator
        self.traders = traders
        self.trade_ids = (f"trade-{index}" for index in itertools.count())
        self.acknowledged_trades: list[tuple[list[str], Session]] = []

    async def send_trade(self, traders: list[str], is_final: bool = False) -> bool:
        """The first key of each part is named after the trade, so that a list of half-done trades identifies it."""
        router, session = self.client.select_router(), self.client.create_session(next(self.trade_ids))
        # Without TRANSACTIONS, a session gets no entry for a participant.
        session.is_legacy = False
        attempt = self.client.begin_attempt("trade", "", router, session)
        changes = [self.generator.randint(-50, 50) for _ in traders[1:]]
        attempt.request_id, attempt.is_final = session.name, is_final
        attempt.gold = dict(zip(traders, [-sum(changes), *changes], strict=True))
        steps: list[Command] = []
        for trader, change in attempt.gold.items():
            key = format_key(trader, "wallet")
            steps += [["HSET", format_key(trader, session.name), "change", change], ["HINCRBY", key, session.name, 1]]
            steps.append(["HINCRBY", key, GOLD_FIELD, change])
        await self.client.execute_request(attempt, router, traders, build_transaction(steps), session)
        self.client.record_attempt(attempt)
        if attempt.outcome == "OK":
            self.acknowledged_trades.append((traders, session))
        return attempt.outcome == "OK"

    async def read_with_token(self, trader: str, session: Session) -> None:
        router = self.client.select_router()
        attempt = self.client.begin_attempt("trade_read", trader, router, session)
        command = ["HGET", format_key(trader, "wallet"), session.name]
        reply = await self.client.execute_request(attempt, router, [trader], command, session.copy_session())
        attempt.is_present = attempt.outcome == "OK" and reply is not None
        self.client.record_attempt(attempt)

    async def read_ledger(self, trader: str) -> bool:
        router = self.client.select_router()
        attempt = self.client.begin_attempt("trade_ledger", trader, router)
        reply = await self.client.execute_request(
            attempt, router, [trader], ["HGETALL", format_key(trader, "wallet")], None
        )
        if attempt.outcome == "OK":
            attempt.entries = dict(zip(reply[::2], map(int, reply[1::2]), strict=True))
            attempt.gold[trader] = attempt.entries.pop(GOLD_FIELD, 0)
        self.client.record_attempt(attempt)
        return attempt.outcome == "OK"

    async def run_worker(self, duration_seconds: float) -> None:
        while self.client.get_time() < duration_seconds:
            await self.send_trade(self.generator.sample(self.traders, self.generator.choice([2, 2, 3])))
            if self.acknowledged_trades:
                traders, session = self.generator.choice(self.acknowledged_trades)
                await self.read_with_token(self.generator.choice(traders), session)
            await asyncio.sleep(self.generator.expovariate(1 / MEAN_PAUSE_SECONDS / 3))

    async def run_load(self, duration_seconds: float) -> None:
        await asyncio.gather(*(self.run_worker(duration_seconds) for _ in range(TRADE_WORKER_COUNT)))

    async def read_final_state(self) -> None:
        """The final trade needs the lock of every wallet."""
        deadline = time.monotonic() + FINAL_TIMEOUT_SECONDS
        while not await self.send_trade(self.traders, is_final=True) and time.monotonic() < deadline:
            await asyncio.sleep(0.2)
        for trader in self.traders:
            while not await self.read_ledger(trader) and time.monotonic() < deadline:
                await asyncio.sleep(0.2)
        for traders, session in self.acknowledged_trades:
            await asyncio.gather(*(self.read_with_token(trader, session) for trader in traders))


class RecoveryTradeChecker:
    def __init__(
        self, settings: RunSettings, attempts: list[Attempt], losses: list[Attempt], restores: list[Attempt]
    ) -> None:
        self.settings, self.attempts, self.losses, self.restores = settings, attempts, losses, restores
        self.trades = {attempt.request_id: attempt for attempt in attempts if attempt.kind == "trade"}
        self.ledgers = {item.player: item for item in attempts if item.kind == "trade_ledger" and item.outcome == "OK"}
        self.named_keys = {key for attempt in attempts if attempt.kind == "half_done_trades" for key in attempt.entries}

    def count_applications(self, trade: Attempt) -> dict[str, int]:
        return {trader: self.ledgers[trader].entries.get(trade.request_id, 0) for trader in trade.gold}

    def list_losses(self, trade: Attempt) -> list[Attempt]:
        return [
            loss
            for loss in self.losses
            if trade.is_concurrent(loss) and any(self.settings.may_affect(loss, trader) for trader in trade.gold)
        ]

    def check_trade(self, trade: Attempt) -> Iterator[Violation]:
        """A router may repeat a trade whose request ID a recovery has forgotten, so a kept part can then be doubled."""
        counts = self.count_applications(trade)
        named_traders = {trader for trader in counts if format_key(trader, trade.request_id) in self.named_keys}
        short_traders = {trader for trader, count in counts.items() if count < max(counts.values())}
        if not short_traders <= named_traders:
            yield Violation("half-done trade not named", [trade], str(counts))
        elif named_traders and not short_traders:
            yield Violation("whole trade named as half done", [trade], str(counts))
        allowed_counts = {1} if trade.outcome == "OK" else {0, 1} if trade.get_status() in UNKNOWN_STATUSES else {0}
        if not self.list_losses(trade) and not set(counts.values()) <= allowed_counts:
            yield Violation("trade lost, repeated or applied after its refusal", [trade], str(counts))

    def check_token_read(self, read: Attempt) -> Iterator[Violation]:
        trade = self.trades[read.session]
        counts = self.count_applications(trade)
        home, *participants = trade.gold
        is_from_other_cluster = read.is_from_other_cluster(trade, self.restores)
        if read.get_status() == "BADTOKEN":
            # The entry of a participant is open-ended, and the home shares it if both have been in one shard.
            is_open_ended = self.settings.get_shard(read.player) in map(self.settings.get_shard, participants)
            is_recovered = any(
                trade.start_time < loss.end_time
                and loss.start_time < read.end_time
                and self.settings.may_affect(loss, read.player)
                for loss in self.losses
            )
            if not (is_from_other_cluster or (is_recovered and (is_open_ended or not counts[read.player]))):
                yield Violation("valid token refused", [trade, read])
        elif read.outcome == "OK" and is_from_other_cluster:
            yield Violation("invalid token accepted", [trade, read])
        # A participant that has lost nothing aborts its part if the home has lost the decision.
        elif read.outcome == "OK" and not read.is_present and (read.player == home or counts[home]):
            yield Violation("read older than its token", [trade, read], str(counts))

    def check_all(self) -> Iterator[Violation]:
        traders = {trader for trade in self.trades.values() for trader in trade.gold}
        has_final_trade = any(trade.is_final and trade.outcome == "OK" for trade in self.trades.values())
        if not has_final_trade or not traders <= self.ledgers.keys():
            yield Violation("wallets stay unreadable", [])
            return
        for attempt in self.attempts:
            is_refused_token = attempt.kind == "trade_read" and attempt.get_status() == "BADTOKEN"
            if attempt.get_status() not in ("OK", *RETRYABLE_STATUSES) and not is_refused_token:
                yield Violation("unexpected reply", [attempt])
            if attempt.kind == "trade":
                yield from self.check_trade(attempt)
            elif attempt.kind == "trade_read":
                yield from self.check_token_read(attempt)
        for trader, ledger in self.ledgers.items():
            if ledger.gold[trader] != sum(
                count * self.trades[name].gold[trader] for name, count in ledger.entries.items()
            ):
                yield Violation("gold not conserved", [ledger])
