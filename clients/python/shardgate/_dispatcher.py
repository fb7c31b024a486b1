import asyncio
import random
import time
import uuid
from collections import OrderedDict, deque
from collections.abc import Callable
from itertools import takewhile

from ._call import Call, CallContext, OutcomeHandler
from ._command import Command
from ._connection import TIMER_INTERVAL_SECONDS, Connection
from ._errors import NotAppliedError
from ._session_entries import SessionEntries
from ._settings import ClientSettings

_MAX_BATCH_BYTES = 32 * 1024
# A router closes the shared connection after a larger frame. CALL adds six arguments.
_MAX_ARGUMENT_COUNT = 2**20 - 6
_CLOSED_ERROR = "CLOSED the client is closed"


def _compute_backoff_seconds(retry_count: int) -> float:
    """Returns a random delay whose bound doubles from 1 ms to 128 ms."""
    return random.uniform(0.0005, 0.001) * (1 << min(retry_count, 7))


class Dispatcher(CallContext):
    """Every call ends by its deadline. A batch goes to the router with the fewest pending calls, and a retry to another."""

    def __init__(self, settings: ClientSettings) -> None:
        super().__init__()
        self.settings = settings
        self.client_name = f"python-{uuid.uuid4()}"
        self.loop = asyncio.get_running_loop()
        self._connections: list[Connection] = []
        # Least recently tried first.
        self._unused_routers = deque(random.sample(settings.routers, len(settings.routers)))
        self._password_errors_by_router: dict[str, str] = {}
        self._unsent_calls: OrderedDict[Call, None] = OrderedDict()
        self._last_connection_error = "no connection attempt has ended"
        self._failed_connection_count = 0
        self._next_connection_time = 0.0
        self._is_send_scheduled = False
        self._is_closed = False
        self._startup: asyncio.Future[None] = self.loop.create_future()
        self._timer = self.loop.call_soon(self._run_timer)

    async def wait_for_handshake(self) -> None:
        """Fails before the call timeout only if every router has refused the password."""
        try:
            await asyncio.wait_for(self._startup, self.settings.call_timeout_seconds)
        except TimeoutError:
            error_text = next(iter(self._password_errors_by_router.values()), self._format_unavailable_error())
            raise NotAppliedError(error_text) from None

    def submit_call(
        self,
        entries: SessionEntries,
        command: Command[object],
        handle_outcome: OutcomeHandler,
        is_cancelled: Callable[[], bool],
    ) -> None:
        deadline = time.monotonic() + self.settings.call_timeout_seconds
        call = Call(self, entries, command, deadline, handle_outcome, is_cancelled)
        max_in_flight_count = self.settings.max_in_flight_count
        if self._is_closed:
            call.fail_call(_CLOSED_ERROR)
        elif (argument_count := len(command.arguments)) > _MAX_ARGUMENT_COUNT:
            call.fail_call(f"TOOLARGE request of {argument_count} arguments exceeds the limit of {_MAX_ARGUMENT_COUNT}")
        elif len(self.unfinished_calls) > max_in_flight_count:
            call.fail_call(f"OVERLOADED the client has {max_in_flight_count=} unfinished calls")
        else:
            self._enqueue_call(call)

    def send_calls(self) -> None:
        self._is_send_scheduled = False
        now = time.monotonic()
        connection: Connection | None = None
        batch_bytes = 0
        while self._unsent_calls:
            call = next(iter(self._unsent_calls))
            if connection is None or batch_bytes >= _MAX_BATCH_BYTES or call.last_router == connection.router:
                if connection:
                    connection.flush_output()
                connection = self._select_connection(call.last_router, now)
                batch_bytes = 0
                if connection is None:
                    return
            del self._unsent_calls[call]
            batch_bytes += connection.write_call(call, now)
        if connection:
            connection.flush_output()

    def handle_ready(self) -> None:
        self._failed_connection_count = 0
        if not self._startup.done():
            self._startup.set_result(None)
        self.send_calls()

    def handle_call_error(self, call: Call, error_text: str, encoded_sequence: int) -> None:
        if call.is_finished:
            return
        call.is_awaiting_reply = False
        if not call.prepare_retry(error_text):
            call.fail_call(error_text, encoded_sequence)
        elif self._is_closed:
            call.fail_call(_CLOSED_ERROR)
        else:
            self.loop.call_later(_compute_backoff_seconds(call.retry_count), self._enqueue_call, call)
            call.retry_count += 1

    def handle_disconnect(self, connection: Connection, error_text: str) -> None:
        router_count = len(self.settings.routers)
        self._connections.remove(connection)
        self._unused_routers.append(connection.router)
        self._last_connection_error = error_text
        if not connection.is_ready:
            self._failed_connection_count += 1
            # Every router gets one prompt attempt before the backoff starts.
            if self._failed_connection_count >= router_count:
                backoff_seconds = 2 * _compute_backoff_seconds(self._failed_connection_count)
                self._next_connection_time = time.monotonic() + backoff_seconds
        if not self._startup.done() and error_text.startswith(("WRONGPASS ", "NOAUTH ")):
            self._password_errors_by_router[connection.router] = error_text
            if len(self._password_errors_by_router) == router_count:
                self._startup.set_exception(NotAppliedError(error_text))

    def close_connections(self) -> None:
        self._is_closed = True
        self._timer.cancel()
        for connection in self._connections.copy():
            connection.close_socket("the client is closed")
        for call in self.unfinished_calls.copy():
            call.fail_call(_CLOSED_ERROR)
        self._unsent_calls.clear()

    def _enqueue_call(self, call: Call) -> None:
        if call.is_finished:
            return
        self._unsent_calls[call] = None
        if not self._is_send_scheduled:
            self._is_send_scheduled = True
            self.loop.call_soon(self.send_calls)

    def _select_connection(self, avoided_router: str | None, now: float) -> Connection | None:
        """Returns a refusing connection, or that of avoided_router, only if no other one can send."""

        def compute_cost(connection: Connection) -> tuple[bool, int]:
            return connection.router == avoided_router or connection.is_refusing(now), len(connection.pending_calls)

        return min(filter(Connection.can_send_call, self._connections), key=compute_cost, default=None)

    def _run_timer(self) -> None:
        self._timer = self.loop.call_later(TIMER_INTERVAL_SECONDS, self._run_timer)
        now = time.monotonic()
        self._drain_refusing_connection(now)
        for connection in self._connections.copy():
            connection.check_timeout()
        if now >= self._next_connection_time:
            active_count = sum(not connection.is_draining for connection in self._connections)
            for _ in range(min(len(self._unused_routers), self.settings.connection_count - active_count)):
                self._connections.append(Connection(self._unused_routers.popleft(), self))
        for call in list(takewhile(lambda call: call.deadline <= now, self.unfinished_calls)):
            self._unsent_calls.pop(call, None)
            if call.is_awaiting_reply:
                call.fail_call(f"TIMEOUT no reply within call_timeout_seconds={self.settings.call_timeout_seconds}")
            else:
                call.fail_call(call.last_error_text or self._format_unavailable_error())

    def _drain_refusing_connection(self, now: float) -> None:
        """Under load, a connection always has pending calls. One drains at a time, since all refuse during an outage."""
        has_spare_router = len(self.settings.routers) > self.settings.connection_count
        if not has_spare_router or any(connection.is_draining for connection in self._connections):
            return
        for connection in self._connections:
            if connection.is_refusing(now):
                connection.is_draining = True
                return

    def _format_unavailable_error(self) -> str:
        return (
            f"UNAVAILABLE no router was ready within call_timeout_seconds={self.settings.call_timeout_seconds};"
            f" last connection error: {self._last_connection_error}"
        )
