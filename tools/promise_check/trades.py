"""Trades between players on several shards, and their checks. Each trade increments the position of all of its wallets."""

import asyncio
import itertools
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from .client import RecordingClient, Session, build_transaction
from .content import format_key
from .history import (
    RETRYABLE_STATUSES,
    UNKNOWN_STATUSES,
    Attempt,
    Kind,
    RunSettings,
    Violation,
)
from .resp import Command

TRADE_KINDS = ("trade", "trade_read")
TRADE_WORKER_COUNT = 6
MEAN_PAUSE_SECONDS = 0.03
FINAL_TIMEOUT_SECONDS = 120
MIN_GOLD = -200


@dataclass
class Trade:
    request_id: str
    gold_changes: dict[str, int]
    has_unknown_attempt: bool = False

    def build_command(self) -> Command:
        steps: list[Command] = []
        for trader, change in self.gold_changes.items():
            key = format_key(trader, "wallet")
            steps.append(["REQUIRE", key, "gold", "GE", MIN_GOLD - change])
            steps += [["HINCRBY", key, "gold", change], ["HINCRBY", key, "position", 1]]
        return build_transaction(steps)


class TradeWorkload:
    def __init__(self, client: RecordingClient, traders: list[str], is_earlier_router: Callable[[str], bool]) -> None:
        self.client = client
        self.is_earlier_router = is_earlier_router
        self.generator = client.generator
        self.traders = traders
        self.identifiers = itertools.count()
        self.unknown_trades: list[Trade] = []

    async def send_trade(self, trade: Trade, session: Session | None) -> bool:
        """Uses CALL if there is no session. Returns whether the attempt got the trade's result."""
        router = self.client.select_router()
        session = session or Session("", is_multiplexed=True, is_legacy=self.generator.random() < 0.25)
        attempt = self.client.begin_attempt("trade", "", router, session)
        attempt.request_id, attempt.gold = trade.request_id, trade.gold_changes
        traders = list(trade.gold_changes)
        reply = await self.client.execute_request(attempt, router, traders, trade.build_command(), session)
        if attempt.outcome == "OK" and reply[0]:
            attempt.entries = dict(zip(traders, reply[1][2::3], strict=True))
        elif attempt.outcome == "OK":
            attempt.outcome = "REJECTED"
        self.client.record_attempt(attempt)
        trade.has_unknown_attempt |= attempt.get_status() in UNKNOWN_STATUSES
        return attempt.get_status() not in RETRYABLE_STATUSES

    async def send_read(
        self, traders: list[str], session: Session | None, is_final: bool = False, kind: Kind = "trade_read"
    ) -> bool:
        router = self.client.select_router()
        attempt = self.client.begin_attempt(kind, "", router, session)
        attempt.is_final, attempt.has_earlier_router = is_final, self.is_earlier_router(router.address)
        steps: list[Command] = [["HMGET", format_key(trader, "wallet"), "position", "gold"] for trader in traders]
        reply = await self.client.execute_request(attempt, router, traders, build_transaction(steps), session)
        attempt.has_earlier_router |= self.is_earlier_router(router.address)
        if attempt.outcome == "OK":
            for trader, (position, gold) in zip(traders, reply[1], strict=True):
                attempt.entries[trader], attempt.gold[trader] = int(position or 0), int(gold or 0)
        self.client.record_attempt(attempt)
        return attempt.outcome == "OK"

    async def run_trade(self, traders: list[str], session: Session | None) -> None:
        """Abandons a trade whose attempts were all refused, so that a gap in the positions shows if it was applied."""
        changes = [self.generator.randint(-50, 50) for _ in traders[1:]]
        trade = Trade(f"trade-{next(self.identifiers)}", dict(zip(traders, [-sum(changes), *changes], strict=True)))
        for _ in range(self.generator.choice([1, 4])):
            if await self.send_trade(trade, session) and self.generator.random() < 0.9:
                return
        if trade.has_unknown_attempt:
            self.unknown_trades.append(trade)

    async def run_worker(self, duration_seconds: float) -> None:
        own_session = self.client.create_session(f"trader{next(self.identifiers)}")
        while self.client.get_time() < duration_seconds:
            if self.generator.random() < 0.01:
                own_session = self.client.create_session(f"trader{next(self.identifiers)}")
            session = own_session if self.generator.random() < 0.7 else None
            traders = self.generator.sample(self.traders, self.generator.choice([2, 2, 2, 3, 5]))
            if self.generator.random() < 0.5:
                await self.run_trade(traders, session)
            for read_traders in self.generator.choice([[traders], [[trader] for trader in traders]]):
                await self.send_read(read_traders, session)
            await asyncio.sleep(self.generator.expovariate(1 / MEAN_PAUSE_SECONDS))

    async def run_load(self, duration_seconds: float) -> None:
        await asyncio.gather(*(self.run_worker(duration_seconds) for _ in range(TRADE_WORKER_COUNT)))

    async def read_final_state(self) -> None:
        deadline = time.monotonic() + FINAL_TIMEOUT_SECONDS
        for trade in self.unknown_trades:
            while not await self.send_trade(trade, None) and time.monotonic() < deadline:
                await asyncio.sleep(0.2)
        while not await self.send_read(self.traders, None, is_final=True) and time.monotonic() < deadline:
            await asyncio.sleep(0.2)


@dataclass
class WalletState:
    gold: int
    # For each trader, its position after the last trade that this state reflects.
    required_positions: dict[str, int]


class TradeChecker:
    def __init__(self, attempts: list[Attempt]) -> None:
        self.attempts = attempts
        self.answered = [attempt for attempt in attempts if attempt.outcome == "OK"]
        self.states: dict[str, list[WalletState]] = defaultdict(lambda: [WalletState(0, {})])

    def check_errors(self, settings: RunSettings) -> Iterator[Violation]:
        for attempt in self.attempts:
            if attempt.get_status() not in ("OK", "REJECTED", *RETRYABLE_STATUSES):
                yield Violation("unexpected reply", [attempt])
            elif attempt.get_status() == "TRYAGAIN" and not attempt.is_multiplexed:
                yield Violation("ordered command refused", [attempt])
            elif attempt.get_status() in UNKNOWN_STATUSES and attempt.end_time < settings.fault_free_seconds:
                yield Violation("error without a fault", [attempt])
        if not any(attempt.is_final for attempt in self.answered):
            yield Violation("wallets stay unreadable", [])

    def build_states(self) -> Iterator[Violation]:
        results: dict[str, Attempt] = {}
        trades_by_trader = defaultdict(list)
        for attempt in self.attempts:
            if attempt.kind == "trade" and attempt.outcome in ("OK", "REJECTED"):
                first = results.setdefault(attempt.request_id, attempt)
                if first.entries != attempt.entries:
                    yield Violation("trade has two results", [first, attempt])
        for trade in results.values():
            for trader, position in trade.entries.items():
                trades_by_trader[trader].append((position, trade))
        for trader, trades in trades_by_trader.items():
            states = self.states[trader]
            for position, trade in sorted(trades, key=lambda element: element[0]):
                if position != len(states):
                    yield Violation("trade lost, repeated or applied after its refusal", [trade], trader)
                    break
                gold = states[-1].gold + trade.gold[trader]
                states.append(WalletState(gold, states[-1].required_positions | trade.entries))
                if gold < MIN_GOLD:
                    yield Violation("trade ignored its guard", [trade], trader)

    def add_required_positions(self, required_positions: dict[str, int], attempt: Attempt) -> None:
        for trader, position in attempt.entries.items():
            for state in self.states[trader][position : position + 1]:
                for other, other_position in state.required_positions.items():
                    required_positions[other] = max(other_position, required_positions.get(other, 0))

    def check_view(self, read: Attempt) -> Iterator[Violation]:
        for trader, position in read.entries.items():
            if position >= len(self.states[trader]):
                yield Violation("trade lost, repeated or applied after its refusal", [read], trader)
            elif read.gold[trader] != self.states[trader][position].gold:
                yield Violation("gold not conserved", [read], trader)
        required_positions: dict[str, int] = {}
        self.add_required_positions(required_positions, read)
        if is_behind(read, required_positions):
            yield Violation("half of a trade", [read])

    def check_order(self, attempts: list[Attempt], session: str, rule: str) -> Iterator[Violation]:
        """Each read of `session` must reflect the trades that those of `attempts` which ended before it have seen."""
        by_end_time = sorted(attempts, key=lambda attempt: attempt.end_time, reverse=True)
        required_positions: dict[str, int] = {}
        # A legacy session learns only the entry of each request's first wallet, and a router of 0.3.0 reads by that entry.
        entry_positions: dict[str, int] = {}
        for read in sorted(attempts, key=lambda attempt: attempt.start_time):
            while by_end_time and by_end_time[-1].end_time < read.start_time:
                earlier = by_end_time.pop()
                self.add_required_positions(required_positions, earlier)
                trader, position = next(iter(earlier.entries.items()))
                entry_positions[trader] = max(position, entry_positions.get(trader, 0))
            if read.kind == "trade_read" and read.session == session:
                is_read_by_entry = read.is_legacy and read.has_earlier_router and len(read.entries) == 1
                if is_behind(read, entry_positions if is_read_by_entry else required_positions):
                    yield Violation(rule, [read])


def is_behind(read: Attempt, required_positions: dict[str, int]) -> bool:
    return any(position < required_positions.get(trader, 0) for trader, position in read.entries.items())


def check_trades(settings: RunSettings, attempts: list[Attempt]) -> Iterator[Violation]:
    """`attempts` are those of TRADE_KINDS."""
    if not attempts:
        return
    checker = TradeChecker(attempts)
    yield from checker.check_errors(settings)
    yield from checker.build_states()
    for read in (attempt for attempt in checker.answered if attempt.kind == "trade_read"):
        yield from checker.check_view(read)
    yield from checker.check_order(checker.answered, "", "fresh read before a seen trade")
    for session in sorted({attempt.session for attempt in checker.answered} - {""}):
        own_attempts = [attempt for attempt in checker.answered if attempt.session == session]
        yield from checker.check_order(own_attempts, session, "session read before a seen trade")
