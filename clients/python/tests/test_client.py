import asyncio
import enum
from unittest import mock

from shardgate import Client, ClientSettings, NotAppliedError, OutcomeUnknownError, Transaction, commands
from shardgate._session_entries import SessionEntries
from shardgate._token import NO_SEQUENCE, encode_token, parse_token

from .fake_router import CLUSTER_ID_WITH_POOLS, FakeRouterTestCase, create_settings

WRITE = commands.set_value("a", "x")


class ClientTest(FakeRouterTestCase):
    async def test_connecting_fails_only_if_every_router_refuses_the_password(self) -> None:
        routers = [await self.start_router(f"game {password}") for password in ("old", "old", "old", "new")]
        await self.connect_client(*routers, connection_count=1, user="game", password="new")
        with self.assertRaisesRegex(NotAppliedError, "^WRONGPASS"):
            await self.connect_client(*routers, connection_count=1, user="game", password="other")

    async def test_a_write_leaves_a_silent_router_with_its_request_id(self) -> None:
        routers = [await self.start_router(), await self.start_router()]
        client = await self.connect_client(*routers, router_timeout_seconds=0.5)
        result = asyncio.create_task(client.create_session().execute_command(WRITE))
        request_ids = {(await router.receive_call())[3] for router in routers}
        client.close()
        with self.assertRaisesRegex(OutcomeUnknownError, "^CLOSED") as failure:
            await result
        self.assertEqual(request_ids, {failure.exception.request_id})

    async def test_calls_end_at_the_in_flight_limit_and_at_their_deadline(self) -> None:
        router = await self.start_router()
        session = (await self.connect_client(router, max_in_flight_count=1)).create_session()
        result = asyncio.create_task(session.execute_command(WRITE))
        await router.receive_call()
        with self.assertRaisesRegex(NotAppliedError, "^OVERLOADED"):
            await session.execute_command(WRITE)
        with (
            mock.patch("shardgate._dispatcher.time", monotonic=lambda: 1e12),
            self.assertRaisesRegex(OutcomeUnknownError, "^TIMEOUT"),
        ):
            await result

    async def test_the_reply_to_a_cancelled_task_still_raises_the_entry(self) -> None:
        router = await self.start_router()
        session = (await self.connect_client(router)).create_session()
        cancelled, completed = (asyncio.create_task(session.execute_command(WRITE)) for _ in range(2))
        call_ids = [(await router.receive_call())[0] for _ in range(2)]
        cancelled.cancel()
        for call_id, sequence in zip(call_ids, (9, 5), strict=True):
            router.writer.write(f"*3\r\n:{call_id}\r\n:{sequence}\r\n+OK\r\n".encode())
        self.assertTrue(await completed)
        self.assertEqual(parse_token(CLUSTER_ID_WITH_POOLS, session.export_token()), {1: 9})

    async def test_closing_the_blocking_client_ends_the_calls_of_other_threads(self) -> None:
        router = await self.start_router()
        with await asyncio.to_thread(Client.connect_to_cluster, create_settings(router)) as client:
            session = client.create_session()
            result = asyncio.create_task(asyncio.to_thread(session.execute_command, WRITE))
            await router.receive_call()
        with self.assertRaisesRegex(OutcomeUnknownError, "^CLOSED"):
            await result
        self.assertRaisesRegex(NotAppliedError, "^CLOSED", session.execute_command, WRITE)

    def test_a_child_entry_is_dropped_only_together_with_its_parent_entry(self) -> None:
        entries = SessionEntries({16384: 9, 0: 5})
        entries.begin_call()
        for shard_id in range(1, 64):
            entries.raise_entry(shard_id, 1, 0)
        entries.end_call()
        self.assertEqual(entries.get_sequence(16384), NO_SEQUENCE)
        self.assertEqual(parse_token(1, encode_token(1, {0: 5, 16384: NO_SEQUENCE})), {})

    def test_an_enum_member_is_sent_as_its_value(self) -> None:
        class Rank(int, enum.Enum):
            GOLD = 3

        class Boost(float, enum.Enum):
            DOUBLE = 2.5

        command = commands.set_fields("a", {"rank": Rank.GOLD, "boost": Boost.DOUBLE})
        self.assertEqual(command.arguments[2:], (b"rank", b"3", b"boost", b"2.5"))

    def test_bad_input_gets_an_error_that_names_the_cause(self) -> None:
        self.assertRaisesRegex(ValueError, "non-empty list", ClientSettings, "host:1")
        self.assertRaisesRegex(ValueError, "router='no-port'", ClientSettings, ["no-port"])
        self.assertRaisesRegex(ValueError, "connection_count=0", ClientSettings, ["host:1"], connection_count=0)
        self.assertRaisesRegex(TypeError, "type=NoneType", commands.set_value, "a", None)
        self.assertRaisesRegex(ValueError, "hash tag", commands.scan_keys, "*{p1}", 0, 10)
        self.assertRaisesRegex(ValueError, "1 to 128 bytes", WRITE.with_request_id, "")
        self.assertRaisesRegex(ValueError, "at least one step", Transaction().build_command)
        self.assertRaisesRegex(ValueError, "request_id=id", Transaction().add_command, WRITE.with_request_id("id"))
