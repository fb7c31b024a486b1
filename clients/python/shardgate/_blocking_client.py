import asyncio
import contextlib
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from queue import Empty, SimpleQueue
from typing import Any, Self, TypeVar, cast

from ._async_client import AsyncClient, AsyncSession
from ._call import OutcomeHandler
from ._command import Command
from ._settings import ClientSettings

T = TypeVar("T")

_STOP_POLL_SECONDS = 0.001


class _IoThread:
    """Only this thread uses the AsyncClient until its event loop has ended. From then on, the holder of the lock does.

    A signal handler may call any method while its thread is inside one, so none waits for what that thread holds.
    """

    def __init__(self, settings: ClientSettings) -> None:
        self._pid = os.getpid()
        self._lock = threading.RLock()
        self._operations: SimpleQueue[Callable[[], None]] = SimpleQueue()
        self._is_stopping = False
        self._has_thread_ended = False
        self._stop_event = asyncio.Event()
        startup: Future[AsyncClient] = Future()
        self._thread = threading.Thread(
            target=self._run_thread, args=[settings, startup], name="shardgate-io", daemon=True
        )
        self._thread.start()
        self.client = startup.result()

    def run_operation(self, start_operation: Callable[[OutcomeHandler], None]) -> Any:
        """Waits for the outcome that start_operation passes to its handler, and raises it if it is an exception."""
        if os.getpid() != self._pid:
            raise RuntimeError(f"the client belongs to pid={self._pid}; connect after the fork")
        if threading.current_thread() is self._thread:
            raise RuntimeError("a decoder or finalizer must not wait for a call on the client's I/O thread")
        outcomes: SimpleQueue[object] = SimpleQueue()

        def start_safely() -> None:
            try:
                start_operation(outcomes.put)
            except Exception as error:  # noqa: BLE001 - the calling thread raises it.
                outcomes.put(error)

        self._operations.put(start_safely)
        self._schedule_callback(self._start_operations)
        if self._is_stopping:
            self.stop_thread()
        outcome = outcomes.get()
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    def run_function(self, function: Callable[[], T]) -> T:
        return cast(T, self.run_operation(lambda handle_outcome: handle_outcome(function())))

    def stop_thread(self) -> None:
        if os.getpid() != self._pid:
            return
        self._is_stopping = True
        self._schedule_callback(self._stop_event.set)
        if threading.current_thread() is self._thread:
            return
        # Neither Thread.join nor Event.wait is reentrant.
        while not self._has_thread_ended:
            time.sleep(_STOP_POLL_SECONDS)
        self._start_operations()

    def _schedule_callback(self, callback: Callable[[], None]) -> None:
        # The loop is closed only after stop_thread, which starts the remaining operations.
        with contextlib.suppress(RuntimeError):
            self._loop.call_soon_threadsafe(callback)

    def _start_operations(self) -> None:
        with self._lock, contextlib.suppress(Empty):
            while True:
                self._operations.get_nowait()()

    def _run_thread(self, settings: ClientSettings, startup: Future[AsyncClient]) -> None:
        try:
            asyncio.run(self._run_client(settings, startup))
        finally:
            self._has_thread_ended = True
            self._start_operations()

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
