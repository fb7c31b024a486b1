import os
import re
import time

_TIME_REFUSAL = re.compile(
    r"(?:REQIDEXPIRED |ERR the request ID is too far in the future).*; generate new IDs with time=(\d{1,15})"
)


def generate_request_id(unix_time_millis: int | None = None) -> str:
    """Returns a UUIDv7, which a shard remembers for its --request-id-retention."""
    if unix_time_millis is None:
        unix_time_millis = time.time_ns() // 1_000_000
    random_bits = int.from_bytes(os.urandom(10)) & 0x0FFF_3FFF_FFFF_FFFF_FFFF
    digits = (unix_time_millis << 80 | 0x7000_8000 << 48 | random_bits).to_bytes(16).hex()
    return f"{digits[:8]}-{digits[8:12]}-{digits[12:16]}-{digits[16:20]}-{digits[20:]}"


def find_suggested_time(error_text: str) -> int | None:
    match = _TIME_REFUSAL.fullmatch(error_text)
    return int(match[1]) if match else None


class RequestIdClock:
    """A shard's suggested time advances monotonically, so it survives a correction of the wall clock."""

    def __init__(self) -> None:
        self._offset_nanos_by_shard: dict[int, int] = {}

    def get_time_millis(self, shard_id: int) -> int:
        offset_nanos = self._offset_nanos_by_shard.get(shard_id)
        return (time.time_ns() if offset_nanos is None else time.monotonic_ns() + offset_nanos) // 1_000_000

    def adopt_time(self, shard_id: int, suggested_millis: int) -> None:
        self._offset_nanos_by_shard[shard_id] = suggested_millis * 1_000_000 - time.monotonic_ns()
