import asyncio
import time
from ssl import SSLError
from typing import Any, Protocol, cast

from hiredis import ProtocolError, PushNotification, Reader, ReplyError, pack_command

from ._call import Call
from ._errors import RETRYABLE_CODES, parse_error_code
from ._resolver import resolve_host
from ._settings import ClientSettings, parse_address
from ._token import NO_SEQUENCE
from ._topology import Topology

TIMER_INTERVAL_SECONDS = 0.05
_PROBE_INTERVAL_SECONDS = 30
_MULTIPLEX_OPTIONS = ("FRAGMENTS", "DEADLINES", "POOLS", "TRANSACTIONS", "SPLITS", "ENTRIES")


class ConnectionListener(Protocol):
    settings: ClientSettings
    topology: Topology
    client_name: str

    def handle_ready(self) -> None: ...
    def send_calls(self) -> None: ...
    def handle_call_error(self, call: Call, error_text: str, encoded_sequence: int) -> None: ...
    def handle_disconnect(self, connection: "Connection", error_text: str) -> None: ...


class Connection(asyncio.Protocol):
    """A multiplexed connection to one router. Every call that it accepts ends with a reply or with DISCONNECTED."""

    def __init__(self, router: str, listener: ConnectionListener) -> None:
        self.router = router
        self.is_ready = False
        # It takes no further call, and closes after its last reply, so that no outcome becomes unknown.
        self.is_draining = False
        self.pending_calls: dict[int, Call] = {}
        self._listener = listener
        self._settings = listener.settings
        self._transport: asyncio.Transport | None = None
        self._reader = Reader()
        self._is_authenticating = self._settings.password is not None
        self._is_writable = True
        self._is_closed = False
        self._next_call_id = 0
        self._output: list[bytes] = []
        self._fragment_reader = Reader()
        # Counts timer intervals instead of elapsed time, so that a blocked event loop disconnects no healthy router.
        self._silent_seconds = 0.0
        self._first_refusal_time: float | None = None
        self._last_refusal_time = 0.0
        self._open_task = asyncio.create_task(self._open_socket())

    def can_send_call(self) -> bool:
        return self.is_ready and self._is_writable and not self.is_draining

    def is_refusing(self, now: float) -> bool:
        """Returns whether every reply for a router timeout was a refusal, and the last one is recent."""
        if self._first_refusal_time is None or now - self._last_refusal_time > _PROBE_INTERVAL_SECONDS:
            return False
        return self._last_refusal_time - self._first_refusal_time > self._settings.router_timeout_seconds

    def write_call(self, call: Call, now: float) -> int:
        """Buffers the call until flush_output, and returns its size."""
        request = call.encode_request(self._next_call_id, now)
        self.pending_calls[self._next_call_id] = call
        self._next_call_id += 1
        call.is_awaiting_reply = True
        call.last_router = self.router
        self._output.append(request)
        return len(request)

    def flush_output(self) -> None:
        if self._transport and not self._transport.is_closing():
            self._transport.write(b"".join(self._output))
        self._output.clear()

    def check_timeout(self) -> None:
        """Called once in each timer interval."""
        is_idle = self.is_ready and not self.pending_calls
        if is_idle and self.is_draining:
            self.close_socket("the router refused every call")
        self._silent_seconds = 0 if is_idle else self._silent_seconds + TIMER_INTERVAL_SECONDS
        if self._silent_seconds > self._settings.router_timeout_seconds:
            self.close_socket(f"no reply within router_timeout_seconds={self._settings.router_timeout_seconds}")

    def close_socket(self, reason: str) -> None:
        if self._is_closed:
            return
        self._is_closed = True
        self._open_task.cancel()
        if self._transport:
            self._transport.abort()
        error_text = f"{reason} (router={self.router})"
        self._listener.handle_disconnect(self, error_text)
        for call in self.pending_calls.values():
            self._listener.handle_call_error(call, f"DISCONNECTED before the reply: {error_text}", NO_SEQUENCE)
        self.pending_calls.clear()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self._settings.password is None:
            self._send_multiplex()
        else:
            self._send_command("AUTH", self._settings.user or "default", self._settings.password)

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self.close_socket(repr(exc) if exc else "the router closed the connection")

    def pause_writing(self) -> None:
        self._is_writable = False

    def resume_writing(self) -> None:
        self._is_writable = True
        # A TLS transport can call this method inside write, and send_calls is not reentrant.
        asyncio.get_running_loop().call_soon(self._listener.send_calls)

    def data_received(self, data: bytes) -> None:
        self._silent_seconds = 0
        self._reader.feed(data)
        try:
            while not self._is_closed and (reply := self._reader.gets()) is not False:
                self._handle_reply(reply)
        except (ProtocolError, TypeError, ValueError) as error:
            self.close_socket(f"invalid reply: {error}")

    async def _open_socket(self) -> None:
        # An eager task starts before the dispatcher has listed this connection.
        await asyncio.sleep(0)
        host, port = parse_address(self.router)
        try:
            await self._connect_to_any(host, await resolve_host(host, port), port)
        except Exception as error:  # noqa: BLE001 - the dispatcher reports it, and opens another connection.
            self.close_socket(f"{type(error).__name__}: {error}")

    async def _connect_to_any(self, host: str, addresses: list[str], port: int) -> None:
        ssl_context = self._settings.ssl_context
        try:
            await asyncio.get_running_loop().create_connection(
                lambda: self, addresses[0], port, ssl=ssl_context, server_hostname=host if ssl_context else None
            )
        except OSError as error:
            if len(addresses) == 1 or isinstance(error, SSLError):
                raise
            await self._connect_to_any(host, addresses[1:], port)

    def _send_multiplex(self) -> None:
        self._send_command("MULTIPLEX", *_MULTIPLEX_OPTIONS, "CLIENT", self._listener.client_name)

    def _send_command(self, *arguments: Any) -> None:
        self._output.append(pack_command(arguments))
        self.flush_output()

    def _handle_reply(self, reply: Any) -> None:
        if isinstance(reply, ReplyError):
            self.close_socket(str(reply))
        elif isinstance(reply, PushNotification):
            self._handle_push(reply)
        elif self.is_ready:
            self._handle_result(*reply)
        elif self._is_authenticating:
            self._is_authenticating = False
            self._send_multiplex()
        else:
            self._listener.topology.read_handshake(reply)
            self.is_ready = True
            self._listener.handle_ready()

    def _handle_push(self, push: list[Any]) -> None:
        if push[0] == b"shard":
            self._listener.topology.add_shard(push[1])
        elif push[0] == b"pools":
            self._listener.topology.read_pools(push[1])
        elif push[0] == b"start":
            self._listener.topology.start_summary = max(self._listener.topology.start_summary, push[1])
        elif push[0] == b"participants":
            call_id, *entries = map(int, push[1])
            for shard_id, sequence in zip(entries[::2], entries[1::2], strict=True):
                self.pending_calls[call_id].add_participant(shard_id, sequence)
        else:
            call_id, encoded_sequence, remaining_bytes, fragment = push
            self._fragment_reader.feed(fragment)
            result = self._fragment_reader.gets()
            if (result is False) != (remaining_bytes > 0):
                raise ValueError(f"the fragments of {call_id=} and their reply end at different offsets")
            if remaining_bytes == 0:
                self._handle_result(call_id, encoded_sequence, result)

    def _handle_result(self, call_id: int, encoded_sequence: int, result: object) -> None:
        call = self.pending_calls.pop(call_id, None)
        if call is None:
            raise ValueError(f"unknown {call_id=}")
        error_text = str(result) if isinstance(result, ReplyError) else None
        if error_text and parse_error_code(error_text) in RETRYABLE_CODES:
            self._last_refusal_time = time.monotonic()
            self._first_refusal_time = self._first_refusal_time or self._last_refusal_time
        else:
            self._first_refusal_time = None
        if error_text is None:
            call.complete_call(result, encoded_sequence)
        else:
            self._listener.handle_call_error(call, error_text, encoded_sequence)
