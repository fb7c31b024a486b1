"""The record of a run: one JSON line of settings, then one line for each attempt."""

import json
from binascii import crc_hqx
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

SLOT_COUNT = 16384
POOL_NAME = "second"
POOL_PREFIX = f"@{POOL_NAME}:"
RETRYABLE_STATUSES = ("TRYAGAIN", "TIMEOUT", "DISCONNECTED", "NOSPACE", "CLUSTERDOWN")

Kind = Literal[
    "write",
    "conflicting_write",
    "expired_write",
    "invalidated_write",
    "unauthenticated_write",
    "read",
    "ledger_scan",
    "key_scan",
    "final_ledger",
    "merge",
    "tag_pipeline",
    "data_loss",
    "restore",
    "full_group",
    "inventory_write",
    "inventory_read",
    "inventory_scan",
    "trade",
    "trade_read",
]


@dataclass(slots=True)
class Attempt:
    """One send of one command. Times are seconds since the start of the load, on one monotonic clock.

    Every applied write increments its player's counter, so `position`, the counter's value, orders the player's states.
    """

    kind: Kind
    player: str
    start_time: float
    end_time: float = 0.0
    router: str = ""
    # "OK", "REJECTED" (a failed guard, or a null reply to EXEC), "DISCONNECTED", or an error reply.
    outcome: str = "OK"
    # Unique for each logical write, and shared by its retries and duplicates.
    write_id: str = ""
    request_id: str = ""
    # The age of a UUIDv7 request_id at end_time; None for a permanent one.
    request_id_age: float | None = None
    # The position that a guard or WATCH requires immediately before the write.
    required_position: int | None = None
    # True for a SESSION read without FRESH.
    is_token_read: bool = False
    # The attempt's token derives from every reply of the session's earlier steps.
    session: str = ""
    step: int = 0
    pipeline: str = ""
    pipeline_index: int = 0
    position: int | None = None
    # The value of a second key, which every write increments in the same transaction.
    mirror_position: int | None = None
    key_version: int | None = None
    last_write_id: str | None = None
    # Of the content that a write leaves, or that a read returned; empty if the attempt does not involve the content.
    content_digest: str = ""
    # A read's ID of the last write that replaced the content, of any later patch, and the hash's key version or 0.
    content_write_id: str | None = None
    patch_write_id: str | None = None
    content_version: int | None = None
    # An inventory's key and write count, and the content_digest that its model predicts for the reply.
    inventory_state: str = ""
    expected_digest: str = ""
    is_large: bool = False
    is_multiplexed: bool = False
    # True if CALL sent a folded entry, which a client without the option SPLITS receives from a split shard.
    has_folded_entry: bool = False
    # True for a plain write without a guard, so that only a fault can keep it out of the ledger.
    is_unconditional: bool = False
    # Ledger: write_id to application count. Key scan: player to occurrence count. Trades: trader to position.
    entries: dict[str, int] = field(default_factory=dict)
    # For each trader, the change of a trade, or the gold that a read returned.
    gold: dict[str, int] = field(default_factory=dict)
    # A full_group is an interval in which two or three volumes of a group were full. It never owned these shards then.
    other_shard_ids: list[int] = field(default_factory=list)
    # True for a write that is repeated after the last fault until it succeeds.
    is_final: bool = False
    # Of the keys of a tag_pipeline whose writes were acknowledged, in the order in which those were sent.
    key_versions: list[int] = field(default_factory=list)

    def get_status(self) -> str:
        return self.outcome.split(" ", 1)[0]

    def format_json(self) -> str:
        defaults = Attempt(self.kind, "", 0.0)
        values = {name: getattr(self, name) for name in self.__slots__}
        required_names = ("kind", "player", "start_time")
        return json.dumps({k: v for k, v in values.items() if k in required_names or v != getattr(defaults, k)})


@dataclass
class Violation:
    rule: str
    evidence: list[Attempt]
    detail: str = ""


@dataclass
class RunSettings:
    shard_count: int
    retention_seconds: float
    # Only moves happen before this time.
    fault_free_seconds: float
    # The last shards of shard_count, which belong to the pool POOL_NAME.
    pool_shard_count: int = 0
    # False if a router of a release before 0.3.0 takes part, which answers TRYAGAIN outside CALL.
    has_ordered_wait: bool = False

    def get_shard(self, player: str) -> int:
        slot = crc_hqx(player.encode(), 0) % SLOT_COUNT
        default_shard_count = self.shard_count - self.pool_shard_count
        if player.startswith(POOL_PREFIX):
            return default_shard_count + ((slot + 1) * self.pool_shard_count - 1) // SLOT_COUNT
        return ((slot + 1) * default_shard_count - 1) // SLOT_COUNT


def load_history(path: Path) -> tuple[RunSettings, list[Attempt]]:
    with path.open() as history_file:
        settings = RunSettings(**json.loads(history_file.readline()))
        return settings, [Attempt(**json.loads(line)) for line in history_file]
