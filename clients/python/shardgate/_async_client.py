import asyncio
from collections.abc import Callable
from typing import Self, TypeVar

from ._call import OutcomeHandler
from ._command import Command
from ._dispatcher import Dispatcher
from ._errors import ShardgateError
from ._session_entries import SessionEntries
from ._settings import ClientSettings
from ._token import encode_token, parse_token

T = TypeVar("T")


class AsyncSession:
    """A read sees everything that the session's calls wrote or read before it began. Concurrent calls have no order."""

    def __init__(self, dispatcher: Dispatcher, sequences: dict[int, int]) -> None:
        self._dispatcher = dispatcher
        self._entries = SessionEntries(sequences)

    async def execute_command(self, command: Command[T]) -> T:
        """Retries until the call timeout, and raises NotAppliedError or OutcomeUnknownError.

        Cancelling the task does not cancel the command.
        """
        loop = asyncio.get_running_loop()
        if loop is not self._dispatcher.loop:
            raise RuntimeError("the client was connected in another event loop")
        future: asyncio.Future[T | ShardgateError] = loop.create_future()
        self._submit_command(
            command, lambda outcome: None if future.cancelled() else future.set_result(outcome), future.cancelled
        )
        if future.done():
            # A caller that repeats a refused call must not starve the event loop.
            await asyncio.sleep(0)
        outcome = await future
        if isinstance(outcome, ShardgateError):
            raise outcome
        return outcome

    def export_token(self) -> str:
        """Returns a token that covers every completed call."""
        return encode_token(self._dispatcher.topology.cluster_id, self._entries.export_sequences())

    def _submit_command(
        self, command: Command[object], handle_outcome: OutcomeHandler, is_cancelled: Callable[[], bool] = lambda: False
    ) -> None:
        if not isinstance(command, Command):
            raise TypeError("command must come from commands, create_command or Transaction.build_command")
        self._dispatcher.submit_call(self._entries, command, handle_outcome, is_cancelled)


class AsyncClient:
    """One client serves all sessions of one event loop. It is not thread-safe."""

    def __init__(self, dispatcher: Dispatcher) -> None:
        self._dispatcher = dispatcher

    @classmethod
    async def connect_to_cluster(cls, settings: ClientSettings) -> Self:
        """Returns when one router has accepted a connection."""
        dispatcher = Dispatcher(settings)
        try:
            await dispatcher.wait_for_handshake()
        except BaseException:
            dispatcher.close_connections()
            raise
        return cls(dispatcher)

    def create_session(self) -> AsyncSession:
        return AsyncSession(self._dispatcher, {})

    def resume_session(self, token: str) -> AsyncSession:
        """Continues the session of a token from any client or from SESSION. Raises BADTOKEN if it is invalid."""
        return AsyncSession(self._dispatcher, parse_token(self._dispatcher.topology.cluster_id, token))

    def close(self) -> None:
        """Unfinished calls fail with CLOSED."""
        self._dispatcher.close_connections()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()
