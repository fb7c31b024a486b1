"""A decoder converts a parsed reply. It raises on an unexpected one, which fails the call with BADREPLY."""

from collections.abc import Callable
from typing import TypeAlias, TypeVar

T = TypeVar("T")
Decoder: TypeAlias = Callable[[object], T]


def _require_type(reply: object, expected_type: type[T]) -> T:
    if not isinstance(reply, expected_type):
        raise TypeError(f"the reply has type={type(reply).__name__}, expected {expected_type.__name__}")
    return reply


def decode_bytes(reply: object) -> bytes:
    return _require_type(reply, bytes)


def decode_text(reply: object) -> str:
    return _require_type(reply, bytes).decode()


def decode_integer(reply: object) -> int:
    return _require_type(reply, int)


def decode_boolean(reply: object) -> bool:
    return _require_type(reply, int) != 0


def decode_list(reply: object) -> list[object]:
    return _require_type(reply, list)


def allow_none(decode_value: Decoder[T]) -> Decoder[T | None]:
    return lambda reply: None if reply is None else decode_value(reply)


def create_list_decoder(decode_element: Decoder[T]) -> Decoder[list[T]]:
    return lambda reply: [decode_element(element) for element in decode_list(reply)]


def create_dict_decoder(decode_value: Decoder[T]) -> Decoder[dict[str, T]]:
    """Accepts a map, or a flat array of names and values."""

    def decode_dict(reply: object) -> dict[str, T]:
        if isinstance(reply, list):
            reply = dict(zip(reply[::2], reply[1::2], strict=True))
        return {decode_text(name): decode_value(value) for name, value in _require_type(reply, dict).items()}

    return decode_dict
