"""Hashes that grow and shrink by thousands of fields. Each has one writer, so a model predicts every reply."""

import asyncio
import hashlib
import json
import random
from dataclasses import dataclass, field
from typing import Any

from .client import RecordingClient, Session, build_transaction
from .content import format_key
from .history import RETRYABLE_STATUSES, Attempt, Kind
from .resp import Command, ErrorReply

INVENTORIES_PER_WORKER = 6
RETRY_TIMEOUT_SECONDS = 300
TARGET_FIELD_COUNTS = [0, 40, 300, 2000, 7000]
# With 7,000 fields, the last size needs more than 256 pages of 16 KiB.
VALUE_SIZES = [2, 60, 900]
# Values on both sides of the limits of a page, of one chunk, and of a value that is logged ahead of its write.
RARE_VALUE_SIZES = [0, 8000, 9000, 140_000, 400_000]


@dataclass
class Inventory:
    key: str
    value_size: int
    session: Session = field(default_factory=lambda: Session(""))
    fields: dict[str, str] = field(default_factory=dict)
    key_version: int = 0
    target_field_count: int = 0
    write_count: int = 0

    def apply_step(self, step: Command) -> int:
        """Applies an HSET, HDEL or HINCRBY to the model, and returns its expected reply."""
        name, _, *arguments = map(str, step)
        previous_count = len(self.fields)
        if name == "HINCRBY":
            self.fields[arguments[0]] = str(int(self.fields.get(arguments[0], 0)) + int(arguments[1]))
            return int(self.fields[arguments[0]])
        if name == "HSET":
            self.fields.update(zip(arguments[::2], arguments[1::2], strict=True))
        else:
            for field_name in arguments:
                self.fields.pop(field_name, None)
        return abs(len(self.fields) - previous_count)

    def generate_step(self, generator: random.Random) -> Command:
        """Three in four steps move the field count toward its target."""
        if abs(len(self.fields) - self.target_field_count) <= self.target_field_count // 10:
            self.target_field_count = generator.choice(TARGET_FIELD_COUNTS)
        missing_count = self.target_field_count - len(self.fields)
        if generator.random() < 0.25:
            missing_count = generator.choice([0, 0, 20, -20])
        count = min(abs(missing_count), generator.choice([1, 5, 70, 600]))
        existing_names = generator.sample(list(self.fields), min(count, len(self.fields)))
        if missing_count == 0:
            return ["HINCRBY", self.key, f"counter{generator.randrange(30)}", generator.randint(-999, 999)]
        if missing_count < 0:
            return ["HDEL", self.key, "absent", *existing_names]
        step: list[str | int] = ["HSET", self.key]
        replaced_names = [name for name in existing_names[:3] if name.startswith("item")]
        for name in [f"item{generator.randrange(20_000)}" for _ in range(count)] + replaced_names:
            size = generator.choice(RARE_VALUE_SIZES) if generator.random() < 0.001 else self.value_size
            step += [name, generator.randbytes(size // 2).hex()]
        return step


def compute_reply_digest(reply: Any) -> str:
    return hashlib.sha1(json.dumps(reply, sort_keys=True).encode()).hexdigest()[:16]


def parse_pairs(items: list[str]) -> list[tuple[str, str]]:
    return sorted(zip(items[::2], items[1::2], strict=True))


class InventoryWorker:
    def __init__(self, client: RecordingClient, player_prefix: str) -> None:
        self.client = client
        self.generator = client.generator
        self.inventories = [
            Inventory(format_key(f"{player_prefix}-{index}", "inventory"), VALUE_SIZES[index % len(VALUE_SIZES)])
            for index in range(INVENTORIES_PER_WORKER)
        ]

    async def run_load(self, duration_seconds: float) -> None:
        operations = [self.change_fields, self.read_some_fields, self.read_all_fields, self.scan_during_changes]
        while self.client.get_time() < duration_seconds:
            await self.generator.choices(operations, [20, 10, 2, 1])[0](self.generator.choice(self.inventories))
            await asyncio.sleep(0.03)

    async def read_final_state(self) -> None:
        for inventory in self.inventories:
            if inventory.write_count:
                await self.read_all_fields(inventory)

    async def execute_with_retries(self, kind: Kind, inventory: Inventory, command: Command) -> tuple[Attempt, Any]:
        """Records each failed attempt. The caller records the successful one."""
        deadline = self.client.get_time() + RETRY_TIMEOUT_SECONDS
        while True:
            router = self.client.select_router()
            attempt = self.client.begin_attempt(kind, "", router)
            attempt.inventory_state = f"{inventory.key} at write {inventory.write_count}"
            reply = await self.client.execute_command(router, command, inventory.session)
            if not isinstance(reply, ErrorReply):
                return attempt, reply
            attempt.outcome = reply.message
            self.client.record_attempt(attempt)
            if attempt.get_status() not in RETRYABLE_STATUSES or attempt.end_time > deadline:
                raise RuntimeError(f"{kind} of {attempt.inventory_state} failed: {reply.message}")
            await asyncio.sleep(0.1)

    def record_reply(self, attempt: Attempt, reply: Any, expected_reply: Any) -> None:
        attempt.content_digest = compute_reply_digest(reply)
        attempt.expected_digest = compute_reply_digest(expected_reply)
        self.client.record_attempt(attempt)

    async def change_fields(self, inventory: Inventory) -> None:
        steps, expected_replies = [], []
        for _ in range(self.generator.randint(1, 4)):
            steps.append(inventory.generate_step(self.generator))
            expected_replies.append(inventory.apply_step(steps[-1]))
        inventory.write_count += 1
        command: Command = ["REQID", f"inventory-{inventory.write_count}", *build_transaction(steps)]
        self.record_reply(
            *await self.execute_with_retries("inventory_write", inventory, command), [1, expected_replies]
        )
        attempt, inventory.key_version = await self.execute_with_retries(
            "inventory_read", inventory, ["KEYVERSION", inventory.key]
        )
        self.record_reply(attempt, inventory.key_version != 0, bool(inventory.fields))

    async def read_some_fields(self, inventory: Inventory) -> None:
        names = self.generator.sample(list(inventory.fields), min(20, len(inventory.fields)))
        names += [f"item{self.generator.randrange(20_000)}" for _ in range(10)]
        steps: list[Command] = [
            ["HMGET", inventory.key, *names],
            ["HLEN", inventory.key],
            ["KEYVERSION", inventory.key],
        ]
        attempt, reply = await self.execute_with_retries("inventory_read", inventory, build_transaction(steps))
        values = [inventory.fields.get(name) for name in names]
        self.record_reply(attempt, reply, [1, [values, len(inventory.fields), inventory.key_version]])

    async def read_all_fields(self, inventory: Inventory) -> None:
        attempt, items = await self.execute_with_retries("inventory_read", inventory, ["HGETALL", inventory.key])
        self.record_reply(attempt, parse_pairs(items), sorted(inventory.fields.items()))

    async def scan_during_changes(self, inventory: Inventory) -> None:
        """A write follows each page. A page has only current values, and the scan has each field that always existed."""
        cursor, unseen_names = "0", set(inventory.fields)
        while True:
            command: Command = ["HSCAN", inventory.key, cursor, "COUNT", 1 + len(inventory.fields) // 8]
            attempt, (cursor, items) = await self.execute_with_retries("inventory_scan", inventory, command)
            pairs = parse_pairs(items)
            unseen_names = unseen_names.intersection(inventory.fields).difference(items[::2])
            missed_names = sorted(unseen_names) if cursor == "0" else []
            expected_pairs = [(name, inventory.fields.get(name)) for name, _ in pairs]
            self.record_reply(attempt, [pairs, missed_names], [expected_pairs, []])
            if cursor == "0":
                return
            await self.change_fields(inventory)
