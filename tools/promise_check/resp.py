"""A minimal asynchronous client that never retries: RESP2, and RESP3 after MULTIPLEX."""

import asyncio
import itertools
import ssl
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from typing import Any

REPLY_TIMEOUT_SECONDS = 4
CONNECTION_ERRORS = (OSError, EOFError)
NO_SEQUENCE = -1

Command = Sequence[str | int]


@dataclass(frozen=True)
class ErrorReply:
    message: str
    # The token that the error of a SESSION command ends with, or empty. It is not part of `message`.
    token: str = ""


def describe_disconnection(error: BaseException) -> ErrorReply:
    return ErrorReply(f"DISCONNECTED {type(error).__name__}")


def encode_command(command: Command) -> bytes:
    arguments = [str(argument).encode() for argument in command]
    return b"*%d\r\n" % len(arguments) + b"".join(b"$%d\r\n%s\r\n" % (len(value), value) for value in arguments)


async def read_reply(reader: asyncio.StreamReader) -> Any:
    """Returns a RESP3 map as the flat list that RESP2 has in its place."""
    line = await reader.readuntil(b"\r\n")
    text = line[1:-2].decode()
    match line[:1]:
        case b"+":
            return text
        case b"-":
            message, _, token = text.partition(" token=")
            return ErrorReply(message, token)
        case b":":
            return int(text)
        case b"_":
            return None
        case b"$":
            return None if text == "-1" else (await reader.readexactly(int(text) + 2))[:-2].decode()
        case b"*" | b">":
            return None if text == "-1" else [await read_reply(reader) for _ in range(int(text))]
        case b"%":
            return [await read_reply(reader) for _ in range(2 * int(text))]
    raise ValueError(f"reply line {line!r} has an unknown type")


async def parse_fragments(fragments: asyncio.StreamReader) -> Any:
    with suppress(EOFError):
        reply = await read_reply(fragments)
        if fragments.at_eof():
            return reply
    raise ValueError("the fragments are not exactly one reply")


class Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader = reader
        self.writer = writer

    def abort_connection(self) -> None:
        self.writer.transport.abort()

    async def execute_pipeline(self, commands: Sequence[Command]) -> list[Any]:
        self.writer.write(b"".join(map(encode_command, commands)))
        async with asyncio.timeout(REPLY_TIMEOUT_SECONDS):
            return [await read_reply(self.reader) for _ in commands]


class MultiplexedConnection:
    """Matches the replies of concurrent CALL commands by their call IDs."""

    def __init__(self, connection: Connection, has_pools: bool) -> None:
        self.connection = connection
        self.has_pools = has_pools
        # Includes negative IDs and IDs beyond 32 bits.
        self.call_ids = itertools.count(-(2**40), 2**32 + 1)
        self.pending_calls: dict[int, asyncio.Future[tuple[int, Any]]] = {}
        self.failure: ErrorReply | None = None
        self.reader_task = asyncio.create_task(self.read_replies())

    def fail_calls(self, failure: ErrorReply) -> None:
        self.failure = failure
        self.connection.abort_connection()
        self.reader_task.cancel()
        for future in self.pending_calls.values():
            future.set_result((NO_SEQUENCE, failure))
        self.pending_calls.clear()

    async def read_replies(self) -> None:
        fragments = asyncio.StreamReader()
        try:
            while True:
                match await read_reply(self.connection.reader):
                    case [int(call_id), int(sequence), reply] if call_id in self.pending_calls:
                        self.pending_calls.pop(call_id).set_result((sequence, reply))
                    case [int(call_id), int(sequence), int(remaining_bytes), str(fragment)] if (
                        call_id in self.pending_calls
                    ):
                        fragments.feed_data(fragment.encode())
                        if remaining_bytes == 0:
                            fragments.feed_eof()
                            reply = await parse_fragments(fragments)
                            self.pending_calls.pop(call_id).set_result((sequence, reply))
                            fragments = asyncio.StreamReader()
                    # A router repeats this push every 250 ms while a call arrives slowly.
                    case ["pools", list()] if self.has_pools:
                        pass
                    case frame:
                        raise ValueError(f"{str(frame)[:100]} answers no pending call")
        except CONNECTION_ERRORS as error:
            self.fail_calls(describe_disconnection(error))
        except ValueError as error:
            self.fail_calls(ErrorReply(f"BADREPLY {error}"))

    async def execute_call(self, arguments: Command) -> tuple[int, Any]:
        """Returns the new sequence and the reply. `arguments` are those after the call ID."""
        if self.failure:
            return NO_SEQUENCE, self.failure
        call_id = next(self.call_ids)
        future: asyncio.Future[tuple[int, Any]] = asyncio.Future()
        self.pending_calls[call_id] = future
        self.connection.writer.write(encode_command(["CALL", call_id, *arguments]))
        await asyncio.wait([future], timeout=REPLY_TIMEOUT_SECONDS)
        if not future.done():
            self.fail_calls(describe_disconnection(TimeoutError()))
        return future.result()


class Router:
    """A pool of connections to one router, and one multiplexed connection."""

    def __init__(self, address: str, password: str | None, tls_context: ssl.SSLContext | None) -> None:
        self.address = address
        self.password = password
        self.tls_context = tls_context
        self.idle_connections: list[Connection] = []
        self.multiplex_commands = itertools.cycle([["MULTIPLEX", "FRAGMENTS"], ["MULTIPLEX"]])
        self.multiplex_options: list[str] = []
        self.multiplexing_task: asyncio.Task[MultiplexedConnection | ErrorReply] | None = None

    @asynccontextmanager
    async def acquire_connection(self) -> AsyncIterator[Connection]:
        connection = self.idle_connections.pop() if self.idle_connections else await self.open_connection()
        try:
            yield connection
        except BaseException:
            connection.abort_connection()
            raise
        self.idle_connections.append(connection)

    async def open_unauthenticated_connection(self, uses_tls: bool = True) -> Connection:
        host, port = self.address.rsplit(":", 1)
        async with asyncio.timeout(REPLY_TIMEOUT_SECONDS):
            streams = await asyncio.open_connection(host, int(port), ssl=self.tls_context if uses_tls else None)
        return Connection(*streams)

    async def open_connection(self) -> Connection:
        connection = await self.open_unauthenticated_connection()
        if self.password and (replies := await connection.execute_pipeline([["AUTH", self.password]])) != ["OK"]:
            raise ValueError(f"router {self.address} answered AUTH with {replies[0]}")
        return connection

    async def execute_pipeline(self, commands: Sequence[Command]) -> list[Any]:
        """Returns one reply for each command; every reply is a DISCONNECTED error if the connection fails."""
        try:
            async with self.acquire_connection() as connection:
                return await connection.execute_pipeline(commands)
        except CONNECTION_ERRORS as error:
            return [describe_disconnection(error)] * len(commands)

    async def open_multiplexed_connection(self) -> MultiplexedConnection | ErrorReply:
        try:
            connection = await self.open_connection()
            (reply,) = await connection.execute_pipeline([next(self.multiplex_commands) + self.multiplex_options])
        except CONNECTION_ERRORS as error:
            return describe_disconnection(error)
        if isinstance(reply, ErrorReply):
            connection.abort_connection()
            return reply
        return MultiplexedConnection(connection, "POOLS" in self.multiplex_options)

    async def execute_call(self, arguments: Command) -> tuple[int, Any]:
        """A failed connection is replaced only after a call has returned its failure, so none goes unrecorded."""
        task = self.multiplexing_task = self.multiplexing_task or asyncio.create_task(
            self.open_multiplexed_connection()
        )
        connection = await task
        if isinstance(connection, ErrorReply):
            result, has_failed = (NO_SEQUENCE, connection), True
        else:
            result = await connection.execute_call(arguments)
            has_failed = connection.failure is not None and result[1] is connection.failure
        if has_failed and self.multiplexing_task is task:
            self.multiplexing_task = None
        return result
