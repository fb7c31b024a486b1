import math
import re
from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass, field
from ssl import SSLContext


@dataclass(frozen=True)
class ClientSettings:
    """Each of routers is "host:port", or "[address]:port" for IPv6."""

    routers: Sequence[str]
    _: KW_ONLY
    user: str | None = None
    password: str | None = field(default=None, repr=False)
    # Enables TLS. A context from ssl.create_default_context verifies the host name.
    ssl_context: SSLContext | None = None
    # Limit of a call with its retries, and of connect_to_cluster.
    call_timeout_seconds: float = 10
    # Silence, or uninterrupted refusals, after which a router is left.
    router_timeout_seconds: float = 2
    # Routers in use at a time.
    connection_count: int = 3
    # Further calls fail with OVERLOADED.
    max_in_flight_count: int = 65_536

    def __post_init__(self) -> None:
        if isinstance(self.routers, str) or not self.routers:
            raise ValueError(f"routers={self.routers!r} must be a non-empty list of host:port")
        for router in self.routers:
            parse_address(router)
        object.__setattr__(self, "routers", tuple(dict.fromkeys(self.routers)))
        if self.user is not None and self.password is None:
            raise ValueError(f"user={self.user} needs a password")
        for name in ("call_timeout_seconds", "router_timeout_seconds", "connection_count", "max_in_flight_count"):
            if not 0 < getattr(self, name) < math.inf:
                raise ValueError(f"{name}={getattr(self, name)} must be positive and finite")


def parse_address(router: str) -> tuple[str, int]:
    match = re.fullmatch(r"(?:\[(.+)\]|([^:/]+)):(\d+)", router)
    if not match or not 1 <= int(match[3]) <= 65_535:
        raise ValueError(f"{router=} is not host:port")
    return match[1] or match[2], int(match[3])
