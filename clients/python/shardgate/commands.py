"""Typed forms of the common commands. create_command builds any other form."""

from collections.abc import Mapping
from dataclasses import dataclass
from itertools import chain
from typing import Generic, NamedTuple, TypeVar

from hiredis import ReplyError

from ._command import Argument, Command, Name, create_command
from .decoders import (
    Decoder,
    allow_none,
    create_dict_decoder,
    create_list_decoder,
    decode_boolean,
    decode_bytes,
    decode_integer,
    decode_list,
    decode_text,
)

T = TypeVar("T")

_decode_optional_text = allow_none(decode_text)
_decode_optional_bytes = allow_none(decode_bytes)
_decode_text_dict = create_dict_decoder(decode_text)


class ScanPage(NamedTuple, Generic[T]):
    """A scan starts with the cursor 0, and has ended when a page has that cursor."""

    cursor: int
    entries: T


@dataclass(frozen=True)
class StoredReply(Generic[T]):
    """The result of a write, or the text of its error."""

    result: T | None = None
    error_text: str | None = None


def _is_present(reply: object) -> bool:
    return reply is not None


def _create_page_decoder(decode_entries: Decoder[T]) -> Decoder[ScanPage[T]]:
    def decode_page(reply: object) -> ScanPage[T]:
        cursor, entries = decode_list(reply)
        return ScanPage(int(decode_bytes(cursor)), decode_entries(entries))

    return decode_page


def _format_lifetime(lifetime_millis: int | None) -> tuple[Argument, ...]:
    return () if lifetime_millis is None else ("PX", lifetime_millis)


def get_field(key: Name, field: Name) -> Command[str | None]:
    return create_command(_decode_optional_text, "HGET", key, field)


def get_binary_field(key: Name, field: Name) -> Command[bytes | None]:
    return create_command(_decode_optional_bytes, "HGET", key, field)


def get_fields(key: Name, *fields: Name) -> Command[list[str | None]]:
    return create_command(create_list_decoder(_decode_optional_text), "HMGET", key, *fields)


def get_all_fields(key: Name) -> Command[dict[str, str]]:
    return create_command(_decode_text_dict, "HGETALL", key)


def get_all_binary_fields(key: Name) -> Command[dict[str, bytes]]:
    return create_command(create_dict_decoder(decode_bytes), "HGETALL", key)


def count_fields(key: Name) -> Command[int]:
    return create_command(decode_integer, "HLEN", key)


def scan_fields(key: Name, cursor: int, count: int) -> Command[ScanPage[dict[str, str]]]:
    return create_command(_create_page_decoder(_decode_text_dict), "HSCAN", key, cursor, "COUNT", count)


def set_field(key: Name, field: Name, value: Argument) -> Command[int]:
    """The result is 1 if the field is new, and otherwise 0."""
    return create_command(decode_integer, "HSET", key, field, value)


def set_fields(key: Name, fields: Mapping[str, Argument]) -> Command[int]:
    """The result is the number of new fields."""
    operands: chain[Argument] = chain.from_iterable(fields.items())
    return create_command(decode_integer, "HSET", key, *operands)


def increment_field(key: Name, field: Name, increment: int) -> Command[int]:
    return create_command(decode_integer, "HINCRBY", key, field, increment)


def delete_fields(key: Name, *fields: Name) -> Command[int]:
    return create_command(decode_integer, "HDEL", key, *fields)


def get_value(key: Name) -> Command[str | None]:
    return create_command(_decode_optional_text, "GET", key)


def get_binary_value(key: Name) -> Command[bytes | None]:
    return create_command(_decode_optional_bytes, "GET", key)


def set_value(key: Name, value: Argument, *, lifetime_millis: int | None = None) -> Command[bool]:
    return create_command(_is_present, "SET", key, value, *_format_lifetime(lifetime_millis))


def set_value_if_missing(key: Name, value: Argument, *, lifetime_millis: int | None = None) -> Command[bool]:
    """The result is False if the key exists."""
    return create_command(_is_present, "SET", key, value, "NX", *_format_lifetime(lifetime_millis))


def increment_value(key: Name, increment: int) -> Command[int]:
    return create_command(decode_integer, "INCRBY", key, increment)


def delete_key_if_equal(key: Name, value: Argument) -> Command[bool]:
    return create_command(decode_boolean, "DELIFEQ", key, value)


def delete_keys(*keys: Name) -> Command[int]:
    return create_command(decode_integer, "DEL", *keys)


def scan_keys(pattern: str, cursor: int, count: int) -> Command[ScanPage[list[str]]]:
    """pattern needs a complete hash tag before its first wildcard, as in "{p1}:*"."""
    decode_page = _create_page_decoder(create_list_decoder(decode_text))
    return create_command(decode_page, "SCAN", cursor, "MATCH", pattern, "COUNT", count)


def get_key_version(key: Name) -> Command[int]:
    """The result is 0 if the key is absent."""
    return create_command(decode_integer, "KEYVERSION", key)


def expire_key(key: Name, *, lifetime_millis: int) -> Command[bool]:
    return create_command(decode_boolean, "PEXPIRE", key, lifetime_millis)


def get_remaining_millis(key: Name) -> Command[int]:
    """The result is -1 if the key has no deadline, and -2 if it is absent."""
    return create_command(decode_integer, "PTTL", key)


def erase_tag(hash_tag: Name) -> Command[int]:
    """Deletes all keys and stored replies of hash_tag, which has no braces. The result is the number of keys."""
    return create_command(decode_integer, "ERASETAG", hash_tag)


def cancel_request(key: Name, request_id: str) -> Command[bool]:
    """The result is True if request_id has not run for the hash tag of key, and then it never will."""
    return create_command(decode_boolean, "CANCELREQUEST", key, request_id)


def get_stored_reply(key: Name, write: Command[T], request_id: str) -> Command[StoredReply[T] | None]:
    """The result is what write replied when it ran with request_id, or None if no reply is stored."""

    def decode_stored_reply(reply: object) -> StoredReply[T]:
        [stored] = decode_list(reply)
        if isinstance(stored, ReplyError):
            return StoredReply(error_text=str(stored))
        return StoredReply(write.decode_reply(stored))

    return create_command(allow_none(decode_stored_reply), "GETREPLY", key, request_id)
