"""The trades and expiring keys of tools/soak.py. They have no permanent request IDs, so the data must not grow."""

import asyncio
import itertools
import random
import threading
import time

from .client import build_transaction, create_uuid7
from .content import format_key
from .history import RETRYABLE_STATUSES
from .resp import Command, ErrorReply, Router
from .trades import FINAL_TIMEOUT_SECONDS, MEAN_PAUSE_SECONDS, TRADE_WORKER_COUNT

# A transaction can read this many slots at once.
TRADERS = [f"soak-trader-{index}" for index in range(16)]
LEASE_MILLIS = 10_000


async def run_soak_load(router_addresses: list[str], seed: int, stop_event: threading.Event) -> tuple[int, list[str]]:
    """Returns the number of acknowledged trades, and the failed checks. Each trade also creates a key that expires."""
    generator = random.Random(seed)
    routers = [Router(address, None, None, set()) for address in router_addresses]
    trade_ids = itertools.count()
    trade_count = 0
    failures: set[str] = set()
    gold_read = build_transaction([["HGET", format_key(trader, "wallet"), "gold"] for trader in TRADERS])

    async def execute_command(command: Command) -> list[list[str | None]] | None:
        """Returns None after an error."""
        (reply,) = await generator.choice(routers).execute_pipeline([command])
        if isinstance(reply, ErrorReply) and not reply.message.startswith(RETRYABLE_STATUSES):
            failures.add(f"unexpected reply: {reply.message}")
        return None if isinstance(reply, ErrorReply) else reply

    async def check_gold() -> bool:
        reply = await execute_command(gold_read)
        if reply and (total_gold := sum(int(gold or 0) for gold in reply[1])):
            failures.add(f"the wallets have total_gold={total_gold}, expected 0")
        return reply is not None

    async def run_worker() -> None:
        nonlocal trade_count
        while not stop_event.is_set():
            (seller, buyer), price = generator.sample(TRADERS, 2), generator.randint(1, 100)
            steps: list[Command] = [
                ["HINCRBY", format_key(seller, "wallet"), "gold", price],
                ["HINCRBY", format_key(buyer, "wallet"), "gold", -price],
                ["SET", format_key(buyer, f"lease-{next(trade_ids)}"), "x" * 1000, "PX", LEASE_MILLIS],
            ]
            prefix = ["SESSION", "NEW", "REQID", create_uuid7(time.time(), generator)]
            is_acknowledged = await execute_command([*prefix, *build_transaction(steps)]) is not None
            trade_count += is_acknowledged
            if generator.random() < 0.02:
                await check_gold()
            await asyncio.sleep(generator.expovariate(1 / MEAN_PAUSE_SECONDS))

    async def are_leases_deleted() -> bool:
        scans = [["SCAN", "0", "MATCH", format_key(trader, "lease-*"), "COUNT", "10000"] for trader in TRADERS]
        return all(reply and not reply[1] for reply in await asyncio.gather(*map(execute_command, scans)))

    await asyncio.gather(*(run_worker() for _ in range(TRADE_WORKER_COUNT)))
    deadline = time.monotonic() + FINAL_TIMEOUT_SECONDS
    while not (await check_gold() and await are_leases_deleted()):
        if time.monotonic() > deadline:
            failures.add(f"a wallet is unreadable or an expired key remains after {FINAL_TIMEOUT_SECONDS} s")
            break
        await asyncio.sleep(1)
    if not trade_count:
        failures.add("no trade was acknowledged")
    return trade_count, sorted(failures)
