import re
from dataclasses import dataclass, replace
from typing import Generic, Self, TypeAlias, TypeVar

from ._topology import get_hash_tag
from .decoders import Decoder

T_co = TypeVar("T_co", covariant=True)
Name: TypeAlias = str | bytes
Argument: TypeAlias = str | bytes | bytearray | memoryview | int | float

# Any other command counts as a write, which is safe for a read too.
_READ_NAMES = {
    "EXISTS", "EXPIRETIME", "GET", "GETREPLY", "HEXISTS", "HGET", "HGETALL", "HKEYS", "HLEN", "HMGET", "HRANDFIELD",
    "HSCAN", "HSTRLEN", "HVALS", "KEYVERSION", "MEMORY", "MGET", "PEXPIRETIME", "PTTL", "REQUIRE", "REQUIRELEN",
    "REQUIREVALUE", "REQUIREVERSION", "SCAN", "STRLEN", "TTL", "TYPE",
}  # fmt: skip
_MAX_REQUEST_ID_BYTES = 128


@dataclass(frozen=True, slots=True, eq=False)
class Command(Generic[T_co]):
    """An immutable, reusable command whose result has type T_co. hash_tag is that of its first key."""

    arguments: tuple[bytes, ...]
    decode_reply: Decoder[T_co]
    hash_tag: bytes
    is_write: bool
    is_fresh: bool = False
    request_id: str | None = None
    # The other hash tags of a transaction.
    participant_tags: tuple[bytes, ...] = ()

    def with_fresh_read(self) -> Self:
        """The read also sees what other sessions have just written."""
        return replace(self, is_fresh=True)

    def with_request_id(self, request_id: str) -> Self:
        """The write takes effect at most once for request_id, also across restarts of this process."""
        if not (isinstance(request_id, str) and 1 <= len(request_id.encode()) <= _MAX_REQUEST_ID_BYTES):
            raise ValueError(f"{request_id=} must be a str of 1 to {_MAX_REQUEST_ID_BYTES} bytes")
        return replace(self, request_id=request_id)


def create_command(decode_reply: Decoder[T_co], name: str, *operands: Argument) -> Command[T_co]:
    """Builds any data command whose keys share a slot. The router checks its syntax."""
    name = name.upper()
    arguments = (name.encode(), *map(_encode_argument, operands))
    # The session's entry does not cover a write whose reply was lost.
    is_fresh = name == "GETREPLY"
    return Command(arguments, decode_reply, _find_hash_tag(name, arguments), name not in _READ_NAMES, is_fresh)


def _encode_argument(argument: Argument) -> bytes:
    if isinstance(argument, str):
        return argument.encode()
    # A subclass, such as an enum, may format itself as a name.
    if isinstance(argument, int) and not isinstance(argument, bool):
        return int.__repr__(argument).encode()
    if isinstance(argument, float):
        return float.__repr__(argument).encode()
    if isinstance(argument, (bytes, bytearray, memoryview)):
        return bytes(argument)
    raise TypeError(f"an argument has type={type(argument).__name__}, expected str, bytes, int or float")


def _find_hash_tag(name: str, arguments: tuple[bytes, ...]) -> bytes:
    if name == "TXN":
        raise ValueError("build a TXN with Transaction")
    if name == "SCAN":
        options = dict(zip(map(bytes.upper, arguments[2::2]), arguments[3::2], strict=False))
        pattern = options.get(b"MATCH", b"")
        if not re.match(rb"[^*?[\\{]*\{[^*?[\\}]+\}", pattern):
            raise ValueError(f"SCAN {pattern=} needs a complete hash tag before its first wildcard or escape")
        return get_hash_tag(pattern)
    key_index = 2 if name in ("MEMORY", "MSETEX") else 1
    if key_index >= len(arguments):
        raise ValueError(f"command={name} has no key")
    return get_hash_tag(arguments[key_index])
