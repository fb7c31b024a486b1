"""The record of a run: one JSON line of settings, then one line for each attempt."""

import json
from binascii import crc_hqx
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Literal

SLOT_COUNT = 16384
POOL_NAME = "second"
POOL_PREFIX = f"@{POOL_NAME}:"
RETRYABLE_STATUSES = ("TRYAGAIN", "TIMEOUT", "DISCONNECTED", "NOSPACE", "CLUSTERDOWN")
UNKNOWN_STATUSES = ("TIMEOUT", "DISCONNECTED")
STORED_STATUSES = ("OK", "REJECTED", "TXNABORT")
# The allowed difference between the clocks of the load and of the storage nodes.
CLOCK_SKEW_SECONDS = 1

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
    "trade_ledger",
    "half_done_trades",
    "cancellation",
    "reply_query",
    "lease_write",
    "lease_read",
    "account_write",
    "account_read",
    "account_reply_query",
    "erasure",
    "restored_ledger",
    "restored_wallets",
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
    # True for a CALL on a connection without TRANSACTIONS, SPLITS and ENTRIES.
    is_legacy: bool = False
    # True for a trade_read that a router of release 0.3.0 may have answered.
    has_earlier_router: bool = False
    # True if CALL sent an open-ended entry.
    has_open_ended_entry: bool = False
    # True if CALL sent the unfolded entry of a child, which any member may then answer.
    has_child_entry: bool = False
    # True for a plain write without a guard, so that only a fault can keep it out of the ledger.
    is_unconditional: bool = False
    # Ledger: write_id to application count. Key scan: player to occurrence count. Trades: trader to position.
    entries: dict[str, int] = field(default_factory=dict)
    # For each trader, the change of a trade, or the gold that a read returned.
    gold: dict[str, int] = field(default_factory=dict)
    # The shards that the group of a full_group or of a data_loss never owned during that interval.
    other_shard_ids: list[int] = field(default_factory=list)
    # True for a write that is repeated after the last fault until it succeeds.
    is_final: bool = False
    # Of the keys of a tag_pipeline whose writes were acknowledged, in the order in which those were sent.
    key_versions: list[int] = field(default_factory=list)
    # True for a write for which CANCELREQUEST is sent.
    is_cancellable: bool = False
    # True if CANCELREQUEST or GETREPLY said that the request ID has run; and the status of the reply that GETREPLY returned.
    has_run: bool = False
    stored_status: str = ""
    # True if the reply shows a lease's key, or a trade in a wallet.
    is_present: bool = False
    lifetime_seconds: float = 0.0

    def get_status(self) -> str:
        return self.outcome.split(" ", 1)[0]

    def is_concurrent(self, other: "Attempt") -> bool:
        return other.start_time < self.end_time and self.start_time < other.end_time

    def is_from_other_cluster(self, write: "Attempt", restores: list["Attempt"]) -> bool:
        """Tells that of the token of `write` in this read. CALL sends no cluster ID, which its client must compare."""
        return not self.is_multiplexed and any(write.end_time < item.end_time < self.end_time for item in restores)

    def format_json(self) -> str:
        defaults = Attempt(self.kind, "", 0.0)
        values = {name: getattr(self, name) for name in self.__slots__}
        required_names = ("kind", "player", "start_time")
        return json.dumps({k: v for k, v in values.items() if k in required_names or v != getattr(defaults, k)})


def group_attempts(attempts: Iterable[Attempt], get_key: Callable[[Attempt], str]) -> dict[str, list[Attempt]]:
    groups = defaultdict(list)
    for attempt in attempts:
        if key := get_key(attempt):
            groups[key].append(attempt)
    return groups


def partition_attempts(attempts: list[Attempt], kinds: tuple[str, ...]) -> tuple[list[Attempt], list[Attempt]]:
    """Returns the attempts of `kinds`, and the others."""
    return [item for item in attempts if item.kind in kinds], [item for item in attempts if item.kind not in kinds]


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
    # False if the run starts below format level 4, which also has splits, expiry and erasure.
    has_trades: bool = True

    def get_shard(self, player: str) -> int:
        """Returns the root shard."""
        return self.list_shard_ids(player)[0]

    def list_shard_ids(self, player: str) -> tuple[int, ...]:
        """Returns the root shard of `player`, and then each child that a split can create for its slot."""
        default_shard_count = self.shard_count - self.pool_shard_count
        if player.startswith(POOL_PREFIX):
            return compute_path(player, default_shard_count, self.pool_shard_count)
        return compute_path(player, 0, default_shard_count)

    def may_affect(self, interval: Attempt, player: str) -> bool:
        """Returns False if the group of `interval` never owned the shard of `player` during it."""
        return set(interval.other_shard_ids).isdisjoint(self.list_shard_ids(player))


@cache
def compute_path(player: str, first_root_id: int, root_count: int) -> tuple[int, ...]:
    slot = crc_hqx(player.encode(), 0) % SLOT_COUNT
    root_index = ((slot + 1) * root_count - 1) // SLOT_COUNT
    first_slot, end_slot = (index * SLOT_COUNT // root_count for index in (root_index, root_index + 1))
    node = 1
    while end_slot - first_slot > 1:
        middle_slot = (first_slot + end_slot + 1) // 2
        node = 2 * node + (slot >= middle_slot)
        first_slot, end_slot = (middle_slot, end_slot) if slot >= middle_slot else (first_slot, middle_slot)
    return list_path(first_root_id + root_index + SLOT_COUNT * (node - 1))


def list_path(shard_id: int) -> tuple[int, ...]:
    """Returns the ancestors of the shard from the root on, and the shard. A root's descendants form a binary heap."""
    node = shard_id // SLOT_COUNT + 1
    levels = reversed(range(node.bit_length()))
    return tuple(shard_id % SLOT_COUNT + SLOT_COUNT * ((node >> level) - 1) for level in levels)


def load_history(path: Path) -> tuple[RunSettings, list[Attempt]]:
    with path.open() as history_file:
        settings = RunSettings(**json.loads(history_file.readline()))
        return settings, [Attempt(**json.loads(line)) for line in history_file]
