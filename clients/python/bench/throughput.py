"""Compares the Python clients with redis-py on one router; see journal/node-and-python-clients.md. Argument: host:port."""

import asyncio
import sys
import time
import uuid
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import redis
import redis.asyncio

from shardgate import AsyncClient, AsyncSession, Client, ClientSettings, Session, commands

RUN_SECONDS = 2
READS_PER_WRITE = 4


class SessionDriver:
    def __init__(self, session: Session | AsyncSession) -> None:
        self._session = session

    def hset(self, key: str, field: str, value: int) -> object:
        return self._session.execute_command(commands.set_field(key, field, value))

    def hget(self, key: str, field: str) -> object:
        return self._session.execute_command(commands.get_field(key, field))


async def run_async_player(driver: Any, end_time: float) -> int:
    key, command_count = f"{{{uuid.uuid4()}}}:profile", 0
    while time.monotonic() < end_time:
        await driver.hset(key, "gold", command_count)
        for _ in range(READS_PER_WRITE):
            assert await driver.hget(key, "gold") == str(command_count)
        command_count += 1 + READS_PER_WRITE
    return command_count


def run_blocking_player(driver: Any, end_time: float) -> int:
    key, command_count = f"{{{uuid.uuid4()}}}:profile", 0
    while time.monotonic() < end_time:
        driver.hset(key, "gold", command_count)
        for _ in range(READS_PER_WRITE):
            assert driver.hget(key, "gold") == str(command_count)
        command_count += 1 + READS_PER_WRITE
    return command_count


async def compare_drivers(
    player_count: int, run_player: Callable[[Any, float], Awaitable[int]], drivers: dict[str, Callable[[], object]]
) -> None:
    for name, create_driver in 3 * list(drivers.items()):
        start_time, start_cpu_time = time.monotonic(), time.process_time()
        players = [run_player(create_driver(), start_time + RUN_SECONDS) for _ in range(player_count)]
        command_count = sum(await asyncio.gather(*players))
        rate = command_count / (time.monotonic() - start_time)
        cpu_micros = 1e6 * (time.process_time() - start_cpu_time) / command_count
        print(f"{name} players={player_count} {rate:.0f}/s {cpu_micros:.1f} µs of CPU")


async def run_benchmark(router: str) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(16))
    settings = ClientSettings([router])
    async_redis = redis.asyncio.Redis.from_url(f"redis://{router}", decode_responses=True)
    async with await AsyncClient.connect_to_cluster(settings) as async_client, async_redis:
        await compare_drivers(
            64,
            run_async_player,
            {
                "shardgate-asyncio": lambda: SessionDriver(async_client.create_session()),
                "redis-py-asyncio": lambda: async_redis,
            },
        )
    blocking_redis = redis.Redis.from_url(f"redis://{router}", decode_responses=True)
    with Client.connect_to_cluster(settings) as client:
        for thread_count in (16, 1):
            await compare_drivers(
                thread_count,
                lambda driver, end_time: asyncio.to_thread(run_blocking_player, driver, end_time),
                {
                    "shardgate-blocking": lambda: SessionDriver(client.create_session()),
                    "redis-py": lambda: blocking_redis,
                },
            )


if __name__ == "__main__":
    asyncio.run(run_benchmark(sys.argv[1]))
