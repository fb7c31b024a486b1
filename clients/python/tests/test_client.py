import asyncio
import enum
import re
import shutil
import subprocess
import tempfile
import threading
import unittest
from collections.abc import Callable, Coroutine
from pathlib import Path
from queue import SimpleQueue
from typing import Any
from unittest import mock

from shardgate import (
    Client,
    ClientSettings,
    NotAppliedError,
    OutcomeUnknownError,
    Transaction,
    commands,
    create_command,
    decoders,
)
from shardgate._session_entries import SessionEntries
from shardgate._token import NO_SEQUENCE, encode_token, fold_sequence, parse_token

from .fake_router import CLUSTER_ID_WITH_POOLS, FakeRouterTestCase, create_settings

WRITE = commands.set_value("a", "x")


class ClientTest(FakeRouterTestCase):
    async def test_connecting_fails_only_if_every_router_refuses_the_password(self) -> None:
        routers = [await self.start_router(f"game {password}") for password in ("old", "old", "old", "new")]
        await self.connect_client(*routers, connection_count=1, user="game", password="new")
        with self.assertRaisesRegex(NotAppliedError, "^WRONGPASS"):
            await self.connect_client(*routers, connection_count=1, user="game", password="other")

    async def test_badtoken_of_a_cancelled_task_leaves_the_refused_entry(self) -> None:
        self.assertEqual(await self.get_entry_after_unobserved_badtoken(is_cancelled=True), "7")

    @unittest.expectedFailure
    async def test_badtoken_of_a_task_that_nobody_awaits_leaves_the_refused_entry(self) -> None:
        self.assertEqual(await self.get_entry_after_unobserved_badtoken(is_cancelled=False), "7")

    async def get_entry_after_unobserved_badtoken(self, is_cancelled: bool) -> str:
        router = await self.start_router()
        client = await self.connect_client(router, connection_count=1)
        session = client.resume_session(encode_token(CLUSTER_ID_WITH_POOLS, {1: 7}))
        refused_task = asyncio.create_task(session.execute_command(WRITE))
        refused_id, *_ = await router.receive_call()
        if is_cancelled:
            refused_task.cancel()
        router.writer.write(f"*3\r\n:{refused_id}\r\n:-1\r\n-BADTOKEN lost\r\n".encode())
        # The second session's reply follows the refusal on the only connection.
        for caller in (client.create_session(), session):
            task = asyncio.create_task(caller.execute_command(WRITE))
            call_id, entry, *_ = await router.receive_call()
            router.writer.write(f"*3\r\n:{call_id}\r\n:8\r\n+OK\r\n".encode())
            await task
        await asyncio.gather(refused_task, return_exceptions=True)
        return entry

    async def test_a_write_leaves_a_silent_router_with_its_request_id(self) -> None:
        routers = [await self.start_router(), await self.start_router()]
        client = await self.connect_client(*routers, router_timeout_seconds=0.5)
        result = asyncio.create_task(client.create_session().execute_command(WRITE))
        request_ids = {(await router.receive_call())[3] for router in routers}
        client.close()
        with self.assertRaisesRegex(OutcomeUnknownError, "^CLOSED") as failure:
            await result
        self.assertEqual(request_ids, {failure.exception.request_id})

    async def test_a_refusing_router_is_left_although_it_always_has_a_pending_call(self) -> None:
        routers = [await self.start_router(), await self.start_router()]
        session = (await self.connect_client(*routers, connection_count=1, router_timeout_seconds=2)).create_session()
        isolated, healthy = routers if hasattr(routers[0], "writer") else reversed(routers)

        async def refuse_calls() -> None:
            while True:
                call_id = (await isolated.receive_call())[0]
                isolated.writer.write(f"*3\r\n:{call_id}\r\n:-1\r\n-TRYAGAIN no primary\r\n".encode())

        tasks: list[asyncio.Task[object]] = [asyncio.create_task(session.execute_command(WRITE))]
        await isolated.receive_call()
        tasks += [asyncio.create_task(session.execute_command(commands.set_value("a", "refused")))]
        tasks += [asyncio.create_task(refuse_calls())]
        self.assertEqual((await asyncio.wait_for(healthy.receive_call(), 30))[-1], "refused")
        for task in tasks:
            task.cancel()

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

    async def test_a_write_with_too_many_arguments_is_not_sent(self) -> None:
        session = (await self.connect_client(await self.start_router(), call_timeout_seconds=10)).create_session()
        with self.assertRaisesRegex(NotAppliedError, "^TOOLARGE"):
            await session.execute_command(create_command(decoders.decode_integer, "DEL", *["a"] * (2**20 - 6)))

    async def test_a_signal_handler_may_use_and_close_the_blocking_client_during_a_call(self) -> None:
        client = await asyncio.to_thread(Client.connect_to_cluster, create_settings(await self.start_router()))
        session = client.create_session()
        loop = client._io_thread._loop
        outcomes: SimpleQueue[object] = SimpleQueue()

        def run_handler_and_schedule(callback: Callable[[], None]) -> None:
            patch.stop()
            outcomes.put(session.export_token())
            client.close()
            loop.call_soon_threadsafe(callback)

        patch = mock.patch.object(loop, "call_soon_threadsafe", run_handler_and_schedule)
        patch.start()
        threading.Thread(target=lambda: outcomes.put(session.export_token()), daemon=True).start()
        for _ in range(2):
            self.assertEqual(outcomes.get(timeout=30), encode_token(CLUSTER_ID_WITH_POOLS, {}))

    async def test_a_host_name_is_resolved_without_the_default_executor(self) -> None:
        router = await self.start_router()
        router.address = router.address.replace("127.0.0.1", "localhost")
        with mock.patch.object(asyncio.get_running_loop(), "run_in_executor", side_effect=RuntimeError("shut down")):
            await self.connect_client(router, call_timeout_seconds=30)

    async def test_an_eager_task_survives_an_immediate_connect_error(self) -> None:
        router = await self.start_router()
        loop = asyncio.get_running_loop()
        create_connection = loop.create_connection
        errors = [OSError("too many open files")]

        def fail_once(*arguments: Any, **options: Any) -> Any:
            if errors:
                raise errors.pop()
            return create_connection(*arguments, **options)

        def start_eagerly(coroutine: Coroutine[Any, Any, None]) -> asyncio.Future[None]:
            """Runs the first step at once, as asyncio.eager_task_factory of Python 3.12 does."""
            try:
                coroutine.send(None)
            except Exception:  # noqa: BLE001 - a task would store it.
                return loop.create_future()
            return loop.create_task(coroutine)

        with mock.patch.object(loop, "create_connection", fail_once), mock.patch("asyncio.create_task", start_eagerly):
            await self.connect_client(router, call_timeout_seconds=30)

    @unittest.skipUnless(shutil.which("openssl"), "needs openssl")
    def test_the_documented_certificates_pass_strict_verification(self) -> None:
        page = (Path(__file__).parents[3] / "docs/operations/security.md").read_text()
        script = re.findall(r"```sh\n(openssl req .*?)```", page, re.DOTALL)[0]
        script += "openssl verify -x509_strict -CAfile ca.crt node.crt"
        with tempfile.TemporaryDirectory() as directory:
            result = subprocess.run(["sh", "-ec", script], cwd=directory, capture_output=True, text=True, check=False)
        self.assertEqual(result.returncode, 0, result.stderr[-500:])

    def test_a_child_entry_is_dropped_only_together_with_its_parent_entry(self) -> None:
        entries = SessionEntries({16384: 9, 0: 5})
        entries.begin_call()
        for shard_id in range(1, 64):
            entries.raise_entry(shard_id, 1, NO_SEQUENCE, 0)
        entries.end_call()
        self.assertEqual(entries.get_sequence(16384), fold_sequence(5))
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
        self.assertRaisesRegex(TypeError, "value=5.0 is a float", Transaction().require_field, "a", "level", "NE", 5.0)
        self.assertRaisesRegex(ValueError, "at least one step", Transaction().build_command)
        self.assertRaisesRegex(ValueError, "request_id=id", Transaction().add_command, WRITE.with_request_id("id"))
