import asyncio
import contextlib
import ipaddress
import socket
import threading
from concurrent.futures import Future


async def resolve_host(host: str, port: int) -> list[str]:
    """Returns the numeric addresses of host.

    It uses a thread of its own, because the loop's default executor is shared with the application, and refuses work
    once the main thread has returned.
    """
    with contextlib.suppress(ValueError):
        ipaddress.ip_address(host)
        return [host]
    addresses: Future[list[str]] = Future()

    def run_lookup() -> None:
        if not addresses.set_running_or_notify_cancel():
            return
        try:
            addresses.set_result(
                [str(entry[4][0]) for entry in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)]
            )
        except Exception as error:  # noqa: BLE001 - the awaiting task raises it.
            addresses.set_exception(error)

    threading.Thread(target=run_lookup, name="shardgate-resolver", daemon=True).start()
    return await asyncio.wrap_future(addresses)
