"""Keys that expire unless they are renewed, and their checks. Each lease has one key and one session."""

import asyncio
import itertools
import math
from collections.abc import Iterator

from .client import RecordingClient, Session
from .content import format_key
from .history import CLOCK_SKEW_SECONDS, RETRYABLE_STATUSES, Attempt, Violation
from .resp import Command

LEASE_KINDS = ("lease_write", "lease_read")
LEASE_WORKER_COUNT = 4
LIFETIMES_SECONDS = (0.3, 2, 3, 5, 15)


class LeaseWorkload:
    def __init__(self, client: RecordingClient, prefix: str) -> None:
        self.client = client
        self.generator = client.generator
        self.names = (f"{prefix}-lease-{index}" for index in itertools.count())

    async def send_command(self, attempt: Attempt, command: Command, session: Session | None) -> None:
        router = self.client.select_router()
        attempt.router = router.address
        reply = await self.client.execute_request(attempt, router, [attempt.player], command, session)
        attempt.is_present = attempt.outcome == "OK" and bool(reply)
        self.client.record_attempt(attempt)

    async def write_lease(self, session: Session, is_renewal: bool) -> float | None:
        """Returns the new lifetime, or None if the write has no result."""
        key, lifetime = format_key(session.name, "lease"), self.generator.choice(LIFETIMES_SECONDS)
        milliseconds = int(lifetime * 1000)
        command: Command = ["PEXPIRE", key, milliseconds] if is_renewal else ["SET", key, "owner", "PX", milliseconds]
        for _ in range(10):
            attempt = self.client.begin_attempt("lease_write", session.name, self.client.select_router(), session)
            attempt.request_id, attempt.lifetime_seconds = "renewal" if is_renewal else "creation", lifetime
            await self.send_command(attempt, command, session)
            if attempt.get_status() not in RETRYABLE_STATUSES:
                return lifetime if attempt.outcome == "OK" else None
            await asyncio.sleep(0.1)
        return None

    async def read_lease(self, session: Session, duration_seconds: float) -> None:
        end_time = self.client.get_time() + duration_seconds
        while self.client.get_time() < end_time:
            read_session = self.generator.choice([session, session, None])
            attempt = self.client.begin_attempt("lease_read", session.name, self.client.select_router(), read_session)
            await self.send_command(attempt, ["GET", format_key(session.name, "lease")], read_session)
            await asyncio.sleep(self.generator.uniform(0, 0.2))

    async def run_worker(self, duration_seconds: float) -> None:
        while self.client.get_time() < duration_seconds:
            session = self.client.create_session(next(self.names))
            lifetime = await self.write_lease(session, is_renewal=False)
            if lifetime and self.generator.random() < 0.5:
                await self.read_lease(session, lifetime * self.generator.uniform(0.5, 1.1))
                lifetime = await self.write_lease(session, is_renewal=True)
            if lifetime:
                await self.read_lease(session, lifetime + CLOCK_SKEW_SECONDS + 0.5)

    async def run_load(self, duration_seconds: float) -> None:
        await asyncio.gather(*(self.run_worker(duration_seconds) for _ in range(LEASE_WORKER_COUNT)))


def check_lease(attempts: list[Attempt]) -> Iterator[Violation]:
    """`attempts` are those of one lease, which never overlap. A write takes effect between its first send and its reply."""
    first_send_times: dict[str, float] = {}
    earliest_deadline, latest_deadline = -math.inf, math.inf
    first_absence: Attempt | None = None
    for attempt in attempts:
        start_time = (
            first_send_times.setdefault(attempt.request_id, attempt.start_time)
            if attempt.request_id
            else attempt.start_time
        )
        if attempt.outcome != "OK":
            continue
        if not attempt.is_present:
            if attempt.end_time < earliest_deadline - CLOCK_SKEW_SECONDS:
                yield Violation("key expired early", [attempts[0], attempt])
            # A fresh read outside the session does not bind its token reads.
            first_absence = first_absence or (attempt if attempt.session else None)
            continue
        if first_absence:
            yield Violation("expired key returned", [first_absence, attempt])
        elif start_time > latest_deadline + CLOCK_SKEW_SECONDS:
            yield Violation("key outlived its deadline", [attempts[0], attempt])
        if attempt.kind == "lease_write":
            earliest_deadline = start_time + attempt.lifetime_seconds
            latest_deadline = attempt.end_time + attempt.lifetime_seconds
