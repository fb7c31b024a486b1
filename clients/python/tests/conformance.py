"""The Python participants of ConformanceLoad, which describes the workload.

Arguments: the CA's certificate file, the password, the routers, this participant's name and all names.
The participant "blocking" runs the same workload through the blocking client, from several threads.
"""

import asyncio
import random
import ssl
import sys
import unittest
from collections.abc import Callable
from typing import TypeVar, cast

from examples.daily_reward import claim_reward
from examples.mailbox import CAPACITY, claim_mail, list_mail, send_mail
from examples.purchase import buy_item
from examples.session_lock import SessionLock
from examples.trade import Listing, execute_trade
from shardgate import (
    AsyncClient,
    AsyncSession,
    Client,
    ClientSettings,
    Command,
    NotAppliedError,
    Transaction,
    commands,
    generate_request_id,
)

T = TypeVar("T")
HASH_TAGS = "abcd"
checker = unittest.TestCase()
assert_equal = checker.assertEqual


class BlockingSessionAdapter:
    def __init__(self, client: Client, token: str) -> None:
        self._session = client.resume_session(token)
        self.export_token = self._session.export_token

    async def execute_command(self, command: Command[T]) -> T:
        return await asyncio.to_thread(self._session.execute_command, command)


async def check_commands(session: AsyncSession, name: str) -> None:
    execute_command = session.execute_command
    key = f"{{{name}-é}}:hash"
    large_value = random.randbytes(1 << 20)
    await execute_command(commands.set_fields(key, {"large": large_value, "text": "é😀"}))
    assert_equal((await execute_command(commands.get_all_binary_fields(key)))["large"], large_value)
    with checker.assertRaisesRegex(NotAppliedError, "^BADREPLY"):
        await execute_command(commands.get_field(key, "large"))
    with checker.assertRaisesRegex(NotAppliedError, "^WRONGTYPE"):
        await execute_command(commands.increment_value(key, 1))
    assert_equal(await execute_command(commands.delete_fields(key, "large")), 1)
    assert_equal(await execute_command(commands.get_fields(key, "text", "large")), ["é😀", None])
    assert_equal(await execute_command(commands.scan_fields(key, 0, 10)), (0, {"text": "é😀"}))
    assert_equal(await execute_command(commands.scan_keys(f"{{{name}-é}}:*", 0, 10)), (0, [key]))
    increment = commands.increment_field(key, "count", 2**62 + 1)
    assert_equal(await execute_command(increment.with_request_id("first")), 2**62 + 1)
    assert_equal(await execute_command(commands.cancel_request(key, "first")), False)
    assert_equal(
        await execute_command(commands.get_stored_reply(key, increment, "first")), commands.StoredReply(2**62 + 1)
    )
    assert_equal(await execute_command(commands.cancel_request(key, "second")), True)
    with checker.assertRaisesRegex(NotAppliedError, "^REQIDREUSED"):
        await execute_command(increment.with_request_id("second"))
    lock_key = f"{key}:lock"
    assert_equal(
        await execute_command(commands.set_value_if_missing(lock_key, "owner", lifetime_millis=3_600_000)), True
    )
    assert_equal(await execute_command(commands.set_value_if_missing(lock_key, "other")), False)
    checker.assertGreater(await execute_command(commands.get_remaining_millis(lock_key)), 0)
    assert_equal(await execute_command(commands.delete_key_if_equal(lock_key, "owner")), True)
    assert_equal(await execute_command(commands.erase_tag(f"{name}-é")), 1)


async def check_examples(session: AsyncSession, name: str) -> None:
    seller_id, buyer_id = f"{name}-seller", f"{name}-buyer"
    listing = Listing("listing", seller_id, "sword", 30)
    for repetition in range(2):
        assert_equal(await claim_reward(session, seller_id, 100, "claim"), 100)
        assert_equal(await buy_item(session, seller_id, "sword", 60, "order"), 40)
        assert_equal(await send_mail(session, buyer_id, "mail", 50), True)
        assert_equal(await claim_mail(session, buyer_id, "mail", 50), repetition == 0)
        assert_equal(await execute_trade(session, listing, buyer_id, "trade"), True)
    assert_equal(await claim_reward(session, seller_id, 100, generate_request_id()), None)
    assert_equal(await buy_item(session, buyer_id, "shield", 21, generate_request_id()), None)
    assert_equal(await execute_trade(session, listing, buyer_id, generate_request_id()), False)
    await asyncio.gather(*(send_mail(session, buyer_id, generate_request_id(), 1) for _ in range(CAPACITY + 5)))
    assert_equal(len(await list_mail(session, buyer_id)), CAPACITY)

    expired_lock, lock = SessionLock(session, seller_id, 50), SessionLock(session, seller_id, 3_600_000)
    assert_equal(await expired_lock.acquire_profile(), {"gold": "70"})
    while await lock.acquire_profile() is None:
        pass
    assert_equal(await expired_lock.save_profile({"gold": "0"}), False)
    assert_equal(await expired_lock.acquire_profile(), None)
    await buy_item(session, seller_id, "shield", 10, generate_request_id())
    assert_equal(await lock.save_profile({"gold": "75", "level": "2"}), True)
    assert_equal(await lock.release_lock(), True)
    assert_equal(await lock.acquire_profile(), {"gold": "65", "level": "2"})


async def is_running(resume_session: Callable[[str], AsyncSession]) -> bool:
    return await resume_session("NEW").execute_command(commands.get_value("stop")) is None


async def run_writer(resume_session: Callable[[str], AsyncSession], name: str) -> int:
    session = resume_session("NEW")
    round_count = 0
    while await is_running(resume_session):
        round_count += 1
        keys = [f"{{{hash_tag}}}:{name}" for hash_tag in HASH_TAGS]
        transaction = Transaction().require_field(random.choice(keys), "joint", "EQ", round_count - 1)
        for key in keys:
            assert_equal(await session.execute_command(commands.increment_field(key, "single", 1)), round_count)
            assert_equal(await session.execute_command(commands.get_field(key, "single")), str(round_count))
            transaction.add_command(commands.increment_field(key, "joint", 1))
        checker.assertTrue((await session.execute_command(transaction.build_command())).is_applied)
        progress = {"roundCount": str(round_count), "token": session.export_token()}
        await session.execute_command(commands.set_fields(f"progress:{name}", progress))
        payer_key, payee_key = (f"{{{hash_tag}}}:account" for hash_tag in random.choices(HASH_TAGS, k=2))
        await session.execute_command(
            Transaction()
            .require_field(payer_key, "gold", "GE", 7)
            .add_command(commands.increment_field(payer_key, "gold", -7))
            .add_command(commands.increment_field(payee_key, "gold", 7))
            .build_command()
        )
    return round_count


async def check_joint_counters(session: AsyncSession, writer_name: str, last_count: int) -> int:
    for hash_tag in HASH_TAGS:
        count = int(await session.execute_command(commands.get_field(f"{{{hash_tag}}}:{writer_name}", "joint")) or 0)
        checker.assertGreaterEqual(count, last_count, f"{writer_name=} {hash_tag=}")
        last_count = count
    return last_count


async def run_reader(resume_session: Callable[[str], AsyncSession], all_names: list[str]) -> None:
    session = resume_session("NEW")
    last_counts = dict.fromkeys(all_names, 0)
    while await is_running(resume_session):
        writer_name = random.choice(all_names)
        last_counts[writer_name] = await check_joint_counters(session, writer_name, last_counts[writer_name])
        progress = await resume_session("NEW").execute_command(commands.get_all_fields(f"progress:{writer_name}"))
        resumed_session = resume_session(progress.get("token", "NEW"))
        await check_joint_counters(resumed_session, writer_name, int(progress.get("roundCount", 0)))
        reads = [commands.get_field(f"{{{hash_tag}}}:account", "gold") for hash_tag in HASH_TAGS]
        audit = Transaction()
        for read in reads:
            audit.add_command(read)
        snapshot = await resumed_session.execute_command(audit.build_command())
        assert_equal(sum(int(snapshot.get_result(read) or 0) for read in reads), 100 * len(HASH_TAGS))


async def run_workload(resume_session: Callable[[str], AsyncSession], name: str, all_names: str) -> None:
    await check_commands(resume_session("NEW"), name)
    await check_examples(resume_session("NEW"), name)
    round_count, _ = await asyncio.gather(
        run_writer(resume_session, name), run_reader(resume_session, all_names.split(","))
    )
    print(round_count)


async def run_participant(ca_file: str, password: str, routers: str, name: str, all_names: str) -> None:
    ssl_context = ssl.create_default_context(cafile=ca_file)
    settings = ClientSettings(routers.split(","), password=password, ssl_context=ssl_context, call_timeout_seconds=120)
    if name == "blocking":
        with Client.connect_to_cluster(settings) as client:
            await run_workload(lambda token: cast(AsyncSession, BlockingSessionAdapter(client, token)), name, all_names)
    else:
        async with await AsyncClient.connect_to_cluster(settings) as async_client:
            await run_workload(async_client.resume_session, name, all_names)


if __name__ == "__main__":
    asyncio.run(run_participant(*sys.argv[1:]))
