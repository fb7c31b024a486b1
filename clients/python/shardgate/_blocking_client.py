import asyncio
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from queue import SimpleQueue
from typing import Any, Self, TypeVar, cast

from ._async_client import AsyncClient, AsyncSession
from ._call import OutcomeHandler
from ._command import Command
from ._settings import ClientSettings

T = TypeVar("T")


class _IoThread:
    """Only this thread uses the AsyncClient until the thread ends. From then on, the holder of the lock does."""

    def __init__(self, settings: ClientSettings) -> None:
        self._pid = os.getpid()
        self._lock = threading.Lock()
        self._is_stopped = False
        self._stop_event = asyncio.Event()
        startup: Future[AsyncClient] = Future()
        coroutine = self._run_client(settings, startup)
        self._thread = threading.Thread(target=asyncio.run, args=[coroutine], name="shardgate-io", daemon=True)
        self._thread.start()
        self.client = startup.result()

    def run_operation(self, start_operation: Callable[[OutcomeHandler], None]) -> Any:
        """Waits for the outcome that start_operation passes to its handler, and raises it if it is an exception."""
        if os.getpid() != self._pid:
            raise RuntimeError(f"the client belongs to pid={self._pid}; connect after the fork")
        outcomes: SimpleQueue[object] = SimpleQueue()

        def start_safely() -> None:
            try:
                start_operation(outcomes.put)
            except Exception as error:  # noqa: BLE001 - the calling thread raises it.
                outcomes.put(error)

        with self._lock:
            if self._is_stopped:
                start_safely()
            else:
                self._loop.call_soon_threadsafe(start_safely)
        outcome = outcomes.get()
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    def run_function(self, function: Callable[[], T]) -> T:
        return cast(T, self.run_operation(lambda handle_outcome: handle_outcome(function())))

    def stop_thread(self) -> None:
        if os.getpid() != self._pid:
            return
        with self._lock:
            if not self._is_stopped:
                self._is_stopped = True
                self._loop.call_soon_threadsafe(self._stop_event.set)
                self._thread.join()

    async def _run_client(self, settings: ClientSettings, startup: Future[AsyncClient]) -> None:
        self._loop = asyncio.get_running_loop()
        try:
            client = await AsyncClient.connect_to_cluster(settings)
        except Exception as error:  # noqa: BLE001 - the calling thread raises it.
            startup.set_exception(error)
            return
        async with client:
            startup.set_result(client)
            await self._stop_event.wait()


class Session:
    """The blocking, thread-safe form of AsyncSession."""

    def __init__(self, io_thread: _IoThread, session: AsyncSession) -> None:
        self._io_thread = io_thread
        self._session = session

    def execute_command(self, command: Command[T]) -> T:
        """Retries until the call timeout, and raises NotAppliedError or OutcomeUnknownError."""
        return cast(T, self._io_thread.run_operation(lambda handler: self._session._submit_command(command, handler)))

    def export_token(self) -> str:
        """Returns a token that covers every completed call."""
        return self._io_thread.run_function(self._session.export_token)


class Client:
    """The blocking, thread-safe form of AsyncClient. All threads of a process share its connections and I/O thread."""

    def __init__(self, io_thread: _IoThread) -> None:
        self._io_thread = io_thread

    @classmethod
    def connect_to_cluster(cls, settings: ClientSettings) -> Self:
        """Returns when one router has accepted a connection."""
        return cls(_IoThread(settings))

    def create_session(self) -> Session:
        return Session(self._io_thread, self._io_thread.client.create_session())

    def resume_session(self, token: str) -> Session:
        """Continues the session of a token from any client or from SESSION. Raises BADTOKEN if it is invalid."""
        io_thread = self._io_thread
        return Session(io_thread, io_thread.run_function(lambda: io_thread.client.resume_session(token)))

    def close(self) -> None:
        """Unfinished calls fail with CLOSED."""
        self._io_thread.stop_thread()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
