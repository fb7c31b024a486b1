import asyncio
from unittest import mock

from shardgate import commands

from .fake_router import FakeRouter, FakeRouterTestCase

REFUSAL_COUNT = 30
SECONDS_PER_REFUSAL = 25


class RefusingRouterTest(FakeRouterTestCase):
    async def test_a_busy_client_leaves_a_router_that_refuses_every_call(self) -> None:
        # Expected to fail: see docs/known-issues.md. Remove this line with the fix.
        with self.assertRaisesRegex(AssertionError, "the spare router got no call"):
            await self.check_spare_router_gets_a_call()

    async def check_spare_router_gets_a_call(self) -> None:
        """Each call is refused only when the next one has arrived, so the connection always has a pending call."""
        clock = mock.Mock()
        clock.monotonic.return_value = 1.0
        for module_name in ("_dispatcher", "_connection"):
            self.enterContext(mock.patch(f"shardgate.{module_name}.time", clock))
        routers = [await self.start_router(), await self.start_router()]
        client = await self.connect_client(*routers, connection_count=1, call_timeout_seconds=3_600)
        calls: asyncio.Queue[tuple[FakeRouter, str]] = asyncio.Queue()

        async def forward_calls(router: FakeRouter) -> None:
            while True:
                calls.put_nowait((router, (await router.receive_call())[0]))

        read = commands.get_value("a")
        tasks = [asyncio.ensure_future(forward_calls(router)) for router in routers]
        reads = [asyncio.ensure_future(client.create_session().execute_command(read)) for _ in range(2)]
        for task in (*tasks, *reads):
            self.addCleanup(task.cancel)

        refusing_router, pending_call_id = await calls.get()
        for _ in range(REFUSAL_COUNT):
            router, call_id = await calls.get()
            if router is not refusing_router:
                return
            clock.monotonic.return_value += SECONDS_PER_REFUSAL
            router.writer.write(f"*3\r\n:{pending_call_id}\r\n:-1\r\n-TRYAGAIN no node answered\r\n".encode())
            pending_call_id = call_id
        self.fail(f"the spare router got no call after {REFUSAL_COUNT} refusals")
