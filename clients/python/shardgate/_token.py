"""A token is base64url of: format version (1 byte), cluster ID (8), two varints for each entry, CRC32C (4).

An exact entry is written as an open-ended one whose shard ID has a redundant last byte. The shard ID of an unfolded
entry has that byte too. Without it, the entry is from an earlier client, and is read as an exact one.
"""

import base64
import re
import struct

from ._errors import NotAppliedError
from ._topology import SHARD_ID_LIMIT, list_ancestor_ids

NO_SEQUENCE = -1

_FORMAT_VERSION = 1
_MAX_TEXT_LENGTH = 512
_HEADER = struct.Struct(">Bq")
_CHECKSUM_BYTES = 4
_MAX_SUMMARY_BYTES = 14
_MAX_ENTRY_BYTES = _MAX_TEXT_LENGTH // 4 * 3 - _HEADER.size - _MAX_SUMMARY_BYTES - _CHECKSUM_BYTES
_VARINT = re.compile(rb"[\x80-\xff]{0,8}[\x00-\x7f]")
# The high byte of an open-ended folded sequence. It makes a read fresh, and any later forced recovery refuses it.
_FOLDED_PREFIX = 0x51 << 56
# The high byte of an exact folded sequence. It makes a read fresh, and is refused only if that sequence is lost.
_EXACT_PREFIX = 0x52 << 56
# A forced recovery continues at least this far above each lost write.
MIN_RECOVERY_GAP = 1 << 22

# The shard ID of a session's summary: a time before which no forced recovery has lost a write of the session. From the
# first eviction on, it has _EVICTION_PREFIX, and stands for each missing entry.
SUMMARY_ID = SHARD_ID_LIMIT - 1
_EVICTION_PREFIX = 0x50 << 56
# A token omits this summary.
INITIAL_SUMMARY = 1
# The summary of a session that has seen a write of unknown time in an unknown shard.
UNKNOWN_SHARDS_SUMMARY = _EVICTION_PREFIX


def has_evicted(summary: int) -> bool:
    return summary >= _EVICTION_PREFIX


def mark_eviction(summary: int) -> int:
    return _EVICTION_PREFIX + summary % (1 << 56)


def merge_summaries(first: int, second: int) -> int:
    return min(map(mark_eviction, (first, second))) if has_evicted(max(first, second)) else min(first, second)


def is_exact(sequence: int) -> bool:
    return sequence >> 56 == _EXACT_PREFIX >> 56


def fold_sequence(sequence: int, *, is_open_ended: bool = True) -> int:
    """Returns an entry that a router has folded unchanged."""
    return (_FOLDED_PREFIX if is_open_ended else _EXACT_PREFIX) + sequence if sequence >> 56 == 0 else sequence


def unfold_sequence(sequence: int) -> int:
    return sequence % (1 << 56) if sequence >> 56 == _FOLDED_PREFIX >> 56 or is_exact(sequence) else sequence


def widen_if_exact(sequence: int) -> int:
    """Returns the open-ended form of an exact entry, which earlier releases understand, and any other unchanged."""
    return fold_sequence(unfold_sequence(sequence)) if is_exact(sequence) else sequence


def encode_token(cluster_id: int, sequences: dict[int, int]) -> str:
    """Keeps the last sequences that fit. A shard that is omitted or has NO_SEQUENCE also removes its ancestors."""
    entries = {
        shard_id: b"" if sequence == NO_SEQUENCE else _encode_entry(shard_id, sequence)
        for shard_id, sequence in sequences.items()
        if shard_id != SUMMARY_ID
    }
    summary = sequences.get(SUMMARY_ID, INITIAL_SUMMARY)
    byte_count = 0
    for shard_id, entry in reversed(list(entries.items())):
        byte_count += len(entry)
        if not entry or byte_count > _MAX_ENTRY_BYTES:
            for omitted_id in (shard_id, *list_ancestor_ids(shard_id)):
                entries.pop(omitted_id, None)
    if byte_count > _MAX_ENTRY_BYTES:
        summary = mark_eviction(summary)
    summary_bytes = b"" if summary == INITIAL_SUMMARY else _encode_varint(SUMMARY_ID) + _encode_varint(summary)
    content = _HEADER.pack(_FORMAT_VERSION, cluster_id) + summary_bytes + b"".join(entries.values())
    return base64.urlsafe_b64encode(content + _compute_checksum(content)).decode().rstrip("=")


def parse_token(cluster_id: int, text: str) -> dict[int, int]:
    """Returns the summary, if any, and the sequence of each shard, oldest first."""
    if text == "NEW":
        return {}
    _require_token(len(text) <= _MAX_TEXT_LENGTH, f"length={len(text)} exceeds limit={_MAX_TEXT_LENGTH}")
    _require_token(len(text) % 4 != 1 and not re.search(r"[^A-Za-z0-9_-]", text), "is not base64url text")
    token = base64.urlsafe_b64decode(text + "=" * (-len(text) % 4))
    content = token[:-_CHECKSUM_BYTES]
    _require_token(
        len(content) >= _HEADER.size and token.endswith(_compute_checksum(content)), "has an invalid checksum"
    )
    format_version, token_cluster_id = _HEADER.unpack_from(content)
    _require_token(format_version == _FORMAT_VERSION, f"has unsupported {format_version=}")
    _require_token(token_cluster_id == cluster_id, f"has cluster_id={token_cluster_id}, expected {cluster_id=}")
    varints = _VARINT.findall(content, _HEADER.size)
    _require_token(len(varints) % 2 == 0 and b"".join(varints) == content[_HEADER.size :], "has a malformed entry")
    values = [sum((byte & 0x7F) << 7 * index for index, byte in enumerate(varint)) for varint in varints]
    written_sequences = dict(zip(values[::2], values[1::2], strict=True))
    sequences = {}
    for id_bytes, shard_id, sequence in zip(varints[::2], values[::2], values[1::2], strict=True):
        _require_token(shard_id < SHARD_ID_LIMIT, f"has invalid {shard_id=}")
        is_folded = sequence >= _EVICTION_PREFIX
        is_padded = len(id_bytes) > 1 and id_bytes[-1] == 0
        if shard_id == SUMMARY_ID or (is_folded and not is_padded):
            # An earlier release folds the summary like any entry, which shows no eviction.
            sequences[shard_id] = unfold_sequence(sequence) if shard_id == SUMMARY_ID else sequence
            continue
        # The entry supersedes its folded ancestors, and is at least as high as the others.
        inherited = (written_sequences.get(ancestor_id, 0) for ancestor_id in list_ancestor_ids(shard_id))
        value = max([unfold_sequence(sequence), *(entry for entry in inherited if entry < _EVICTION_PREFIX)])
        sequences[shard_id] = fold_sequence(value, is_open_ended=False) if is_padded == is_folded else value
    return sequences


def _require_token(is_valid: bool, reason: str) -> None:
    if not is_valid:
        raise NotAppliedError(f"BADTOKEN token {reason}")


def _encode_entry(shard_id: int, sequence: int) -> bytes:
    id_bytes = _encode_varint(shard_id)
    if is_exact(sequence) or sequence < _EVICTION_PREFIX:
        id_bytes = bytes(byte | 0x80 for byte in id_bytes) + b"\0"
    return id_bytes + _encode_varint(widen_if_exact(sequence))


def _encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)


def _compute_crc_table_entry(crc: int) -> int:
    for _ in range(8):
        crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc


_CRC_TABLE = [_compute_crc_table_entry(byte) for byte in range(256)]


def _compute_checksum(content: bytes) -> bytes:
    crc = 0xFFFFFFFF
    for byte in content:
        crc = crc >> 8 ^ _CRC_TABLE[(crc ^ byte) & 0xFF]
    return (crc ^ 0xFFFFFFFF).to_bytes(_CHECKSUM_BYTES)
