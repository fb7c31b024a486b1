"""A minimal asynchronous client that never retries: RESP2, and RESP3 after MULTIPLEX."""

import asyncio
import itertools
import ssl
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from typing import Any

from .entries import NO_SEQUENCE, widen_entry
from .history import list_path

REPLY_TIMEOUT_SECONDS = 4
CONNECTION_ERRORS = (OSError, EOFError)
# The options that a router of the current release and one of 0.3.0 accept.
SESSION_OPTIONS = (("TRANSACTIONS", "SPLITS", "ENTRIES"), ("TRANSACTIONS", "SPLITS"))
LEGACY_OPTIONS = ((),)

Command = Sequence[str | int]


@dataclass(frozen=True)
class ErrorReply:
    message: str
    # The token that the error of a SESSION command ends with, or empty. It is not part of `message`.
    token: str = ""


@dataclass
class Call:
    entry: int
    is_fresh: bool
    request_id: str
    command: Command
    # By shard ID. A connection without ENTRIES removes them.
    participant_entries: dict[int, int] = field(default_factory=dict)
    # The pairs of a shard ID and a sequence that the router has pushed for this call.
    participants: list[tuple[int, int]] = field(default_factory=list)

    def build_arguments(self, has_entries_option: bool) -> Command:
        """Returns the arguments after the call ID."""
        if not has_entries_option:
            self.participant_entries.clear()
        entries = [str(self.entry if has_entries_option else widen_entry(self.entry))]
        entries += [f"{shard_id}={entry}" for shard_id, entry in self.participant_entries.items()]
        return [",".join(entries), int(self.is_fresh), self.request_id, *self.command]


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

    def __init__(self, connection: Connection, options: list[str], child_ids: set[int]) -> None:
        self.connection = connection
        self.options = options
        self.child_ids = child_ids
        self.participants_by_call_id: dict[int, list[tuple[int, int]]] = {}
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
                    case ["pools", list()] if "POOLS" in self.options:
                        pass
                    # These sessions evict no entry, so they need no summary.
                    case ["start", int()] if "ENTRIES" in self.options:
                        pass
                    case ["shard", int(shard_id)] if "SPLITS" in self.options:
                        self.child_ids.update(list_path(shard_id)[1:])
                    case ["participants", [call_id, *numbers]] if (
                        "TRANSACTIONS" in self.options and int(call_id) in self.pending_calls
                    ):
                        pairs = zip(map(int, numbers[::2]), map(int, numbers[1::2]), strict=True)
                        self.participants_by_call_id[int(call_id)].extend(pairs)
                    case frame:
                        raise ValueError(f"{str(frame)[:100]} answers no pending call")
        except CONNECTION_ERRORS as error:
            self.fail_calls(describe_disconnection(error))
        except ValueError as error:
            self.fail_calls(ErrorReply(f"BADREPLY {error}"))

    async def execute_call(self, call: Call) -> tuple[int, Any]:
        """Returns the new sequence and the reply."""
        if self.failure:
            return NO_SEQUENCE, self.failure
        call_id = next(self.call_ids)
        future: asyncio.Future[tuple[int, Any]] = asyncio.Future()
        self.pending_calls[call_id] = future
        self.participants_by_call_id[call_id] = call.participants
        self.connection.writer.write(
            encode_command(["CALL", call_id, *call.build_arguments("ENTRIES" in self.options)])
        )
        await asyncio.wait([future], timeout=REPLY_TIMEOUT_SECONDS)
        del self.participants_by_call_id[call_id]
        if not future.done():
            self.fail_calls(describe_disconnection(TimeoutError()))
        return future.result()


class Router:
    """A pool of connections to one router, and two multiplexed ones, of which the legacy one has no SESSION_OPTIONS."""

    def __init__(
        self, address: str, password: str | None, tls_context: ssl.SSLContext | None, child_ids: set[int]
    ) -> None:
        # The children that any router has pushed, and their ancestors below the roots.
        self.child_ids = child_ids
        self.address = address
        self.password = password
        self.tls_context = tls_context
        self.idle_connections: list[Connection] = []
        self.fragment_options = {is_legacy: itertools.cycle([["FRAGMENTS"], []]) for is_legacy in (False, True)}
        self.multiplex_options: list[str] = []
        # By is_legacy.
        self.multiplexing_tasks: dict[bool, asyncio.Task[MultiplexedConnection | ErrorReply]] = {}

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

    async def open_multiplexed_connection(self, is_legacy: bool) -> MultiplexedConnection | ErrorReply:
        common_options = next(self.fragment_options[is_legacy]) + self.multiplex_options
        try:
            connection = await self.open_connection()
            for session_options in LEGACY_OPTIONS if is_legacy else SESSION_OPTIONS:
                options = [*common_options, *session_options]
                (reply,) = await connection.execute_pipeline([["MULTIPLEX", *options]])
                if isinstance(reply, list) and reply[0] == "start" and "ENTRIES" in options:
                    reply = await asyncio.wait_for(read_reply(connection.reader), REPLY_TIMEOUT_SECONDS)
                if not isinstance(reply, ErrorReply):
                    return MultiplexedConnection(connection, options, self.child_ids)
                error_reply = reply
                if not reply.message.startswith("ERR"):
                    break
        except CONNECTION_ERRORS as error:
            return describe_disconnection(error)
        connection.abort_connection()
        return error_reply

    async def execute_call(self, call: Call, is_legacy: bool) -> tuple[int, Any]:
        """A failed connection is replaced only after a call has returned its failure, so none goes unrecorded."""
        if is_legacy not in self.multiplexing_tasks:
            self.multiplexing_tasks[is_legacy] = asyncio.create_task(self.open_multiplexed_connection(is_legacy))
        task = self.multiplexing_tasks[is_legacy]
        connection = await task
        if isinstance(connection, ErrorReply):
            result, has_failed = (NO_SEQUENCE, connection), True
        else:
            result = await connection.execute_call(call)
            has_failed = connection.failure is not None and result[1] is connection.failure
        if has_failed and self.multiplexing_tasks.get(is_legacy) is task:
            del self.multiplexing_tasks[is_legacy]
        return result
