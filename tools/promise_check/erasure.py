"""Accounts that are written, erased and written again, and their checks. Each account has one writer."""

import asyncio
import itertools
from collections.abc import Iterator

from .client import RecordingClient, Session, build_transaction
from .content import format_key
from .history import RETRYABLE_STATUSES, Attempt, Kind, Violation
from .resp import Command

ERASURE_KINDS = ("account_write", "account_read", "account_reply_query", "erasure")
ERASURE_WORKER_COUNT = 2
MAX_SEND_COUNT = 20


class ErasureWorkload:
    def __init__(self, client: RecordingClient, prefix: str) -> None:
        self.client = client
        self.generator = client.generator
        self.names = (f"{prefix}-account-{index}" for index in itertools.count())

    async def send_command(
        self, kind: Kind, request_id: str, players: list[str], command: Command, session: Session | None
    ) -> bool:
        """Repeats a retryable failure, and returns whether the command has a result. The account is the last player."""
        for _ in range(MAX_SEND_COUNT):
            router = self.client.select_router()
            attempt = self.client.begin_attempt(kind, players[-1], router, session)
            attempt.write_id = request_id
            attempt.request_id = request_id if kind in ("account_write", "erasure") else ""
            reply = await self.client.execute_request(attempt, router, players, command, session)
            if attempt.outcome == "OK" and kind == "account_read":
                attempt.entries = dict(zip(reply[::2], map(int, reply[1::2]), strict=True))
            attempt.has_run = attempt.outcome == "OK" and kind == "account_reply_query" and reply is not None
            self.client.record_attempt(attempt)
            if attempt.get_status() not in RETRYABLE_STATUSES:
                return True
            await asyncio.sleep(0.1)
        return False

    async def write_account(self, account: str, request_id: str, session: Session, home: str | None = None) -> bool:
        """With a `home`, the write is a trade that locks the account's key."""
        players = [home, account] if home else [account]
        steps: list[Command] = [["HINCRBY", format_key(player, "ledger"), request_id, 1] for player in players]
        return await self.send_command("account_write", request_id, players, build_transaction(steps), session)

    async def run_account(self, account: str) -> None:
        """Ends at a command without a result, because that may still take effect."""
        session, other_session = (self.client.create_session(name) for name in (account, ""))
        erased_ids: list[str] = []
        for index in range(3):
            request_id, erasure_id = f"write-{index}", f"erasure-{index}"
            if not await self.write_account(account, request_id, session):
                return
            if self.generator.random() < 0.5 and not await self.write_account(
                account, f"trade-{index}", session, f"{account}-home"
            ):
                return
            await self.read_account(account, session)
            has_erased, _ = await asyncio.gather(
                self.send_command("erasure", erasure_id, [account], ["ERASETAG", account], session),
                self.write_account(account, request_id, other_session),
            )
            if not has_erased:
                return
            erased_ids.append(request_id)
            await asyncio.sleep(self.generator.choice([0, 0, 0.3, 2]))
            erased_id = self.generator.choice(erased_ids)
            await self.write_account(account, erased_id, session)
            query = ["GETREPLY", format_key(account, "ledger"), erased_id]
            await self.send_command("account_reply_query", erased_id, [account], query, session)
            await self.read_account(account, session)

    async def read_account(self, account: str, session: Session) -> None:
        command = ["HGETALL", format_key(account, "ledger")]
        await self.send_command("account_read", "", [account], command, self.generator.choice([session, None]))

    async def run_worker(self, duration_seconds: float) -> None:
        while self.client.get_time() < duration_seconds:
            await self.run_account(next(self.names))

    async def run_load(self, duration_seconds: float) -> None:
        await asyncio.gather(*(self.run_worker(duration_seconds) for _ in range(ERASURE_WORKER_COUNT)))


def check_account(attempts: list[Attempt]) -> Iterator[Violation]:
    """`attempts` are those of one account. Only a duplicate of an acknowledged write overlaps an erasure."""
    erasures = [attempt for attempt in attempts if attempt.kind == "erasure"]
    write_times: dict[str, float] = {}
    for attempt in sorted(attempts, key=lambda attempt: attempt.start_time):
        # The times of the last acknowledged erasure, and of the last one that may have run.
        erasure_time = max(
            (item.end_time for item in erasures if item.outcome == "OK" and item.end_time < attempt.start_time),
            default=0.0,
        )
        send_time = max((item.start_time for item in erasures if item.start_time < attempt.end_time), default=0.0)
        write_time = write_times.get(attempt.write_id)
        if attempt.get_status() == "REQIDEXPIRED":
            if write_time is None or send_time < write_time:
                yield Violation("request ID expired early", [attempt])
        elif attempt.outcome != "OK":
            continue
        elif attempt.kind == "account_read":
            expected_entries = {write_id: 1 for write_id, time in write_times.items() if time > erasure_time}
            if attempt.entries != expected_entries:
                rule = (
                    "acknowledged write lost"
                    if attempt.entries.items() < expected_entries.items()
                    else "erased data returned"
                )
                yield Violation(rule, [*erasures, attempt])
        elif (attempt.kind == "account_write" or attempt.has_run) and write_time is not None:
            if write_time < erasure_time:
                yield Violation("erased request ID answered", [*erasures, attempt])
        elif attempt.kind == "account_write":
            write_times[attempt.write_id] = attempt.end_time
