import asyncio
import contextlib
import unittest
from typing import Any

from hiredis import Reader

from shardgate import AsyncClient, ClientSettings

CLUSTER_ID_WITH_POOLS = 0x7000 << 48
TIMEOUT_SECONDS = 120


class FakeRouter:
    """Answers the handshake, and passes each CALL to the test."""

    address: str
    writer: asyncio.StreamWriter

    def __init__(self, credentials: str) -> None:
        self._credentials = credentials
        self._calls: asyncio.Queue[list[str]] = asyncio.Queue()

    async def receive_call(self) -> list[str]:
        return await asyncio.wait_for(self._calls.get(), TIMEOUT_SECONDS)

    async def serve_connection(self, stream: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.writer = writer
        parser = Reader(encoding="utf-8")
        with contextlib.closing(writer), contextlib.suppress(ConnectionError, asyncio.CancelledError):
            while chunk := await stream.read(65536):
                parser.feed(chunk)
                for name, *operands in iter(parser.gets, False):
                    if name == "CALL":
                        self._calls.put_nowait(operands)
                    elif name == "AUTH":
                        writer.write(
                            b"+OK\r\n" if " ".join(operands) == self._credentials else b"-WRONGPASS refused\r\n"
                        )
                    else:
                        writer.write(b"*3\r\n:%d\r\n:2\r\n*0\r\n" % CLUSTER_ID_WITH_POOLS)


def create_settings(*routers: FakeRouter, **options: Any) -> ClientSettings:
    options = {"call_timeout_seconds": TIMEOUT_SECONDS, "router_timeout_seconds": TIMEOUT_SECONDS, **options}
    return ClientSettings([router.address for router in routers], **options)


class FakeRouterTestCase(unittest.IsolatedAsyncioTestCase):
    async def start_router(self, credentials: str = "game secret") -> FakeRouter:
        router = FakeRouter(credentials)
        server = await asyncio.start_server(router.serve_connection, "127.0.0.1", 0)
        self.addCleanup(server.close)
        router.address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        return router

    async def connect_client(self, *routers: FakeRouter, **options: Any) -> AsyncClient:
        client = await AsyncClient.connect_to_cluster(create_settings(*routers, **options))
        return await self.enterAsyncContext(client)
