"""Writes a fixture's data, and lists the commands that a later release must answer with given replies."""

import asyncio
import itertools
from typing import Any

from promise_check.resp import Command

from .cluster import Cluster

# The hash tag at index i is in shard i.
HASH_TAGS = ("{b}", "{c}", "{d}", "{a}")
# After a split of shard 0, this tag and the first one are in different children.
SIBLING_HASH_TAG = "{u0}"
# 2090-01-01
DEADLINE_MILLIS = 3_786_912_000_000


def encode_transaction(*steps: Command) -> Command:
    return ["TXN", *itertools.chain.from_iterable([len(step), *step] for step in steps)]


def create_text(length: int) -> str:
    """Returns compressible text in which no two blocks of 1,000 characters are equal."""
    return "".join(f"{index:.>1000}" for index in range(length // 1000 + 1))[-length:]


class Content:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.checks: list[dict[str, Any]] = []
        # The first checks, which the newest restore point must satisfy too.
        self.archived_check_count = 0
        self.request_numbers = itertools.count()
        self.token = "NEW"
        self.load_tasks: list[asyncio.Task[None]] = []

    def create_request_id(self) -> str:
        """Alternates between permanent IDs and UUIDv7 IDs of January 2025."""
        number = next(self.request_numbers)
        return f"receipt-{number}" if number % 2 else f"01942000-0000-7000-8000-{number:012x}"

    def add_check(self, token: str, command: Command, expected: Any) -> None:
        self.checks.append({"command": ["SESSION", token, *map(str, command)], "reply": expected})

    async def execute_checked(self, command: Command, expected: Any) -> None:
        """Runs `command` now, and requires the same reply to its repetition with the resulting token."""
        reply = await self.cluster.execute_command(["SESSION", self.token, *command])
        if isinstance(reply, list):
            self.token, reply = reply
        if reply != expected:
            raise ValueError(f"{command!r:.200} replied {reply!r:.200}, expected {expected!r:.200}")
        self.add_check(self.token, command, expected)

    async def execute_write(self, command: Command, expected: Any) -> None:
        request_id = self.create_request_id()
        await self.execute_checked(["REQID", request_id, *command], expected)
        await self.execute_checked(["REQID", request_id, "SET", command[1], "other"], {"error": "REQIDREUSED"})

    async def write_values(self, prefix: str) -> None:
        """Writes keys with each encoding, a deleted key, and a request record that holds an error."""
        strings = {"inline": "päev\0\r\n", "empty": "", "body": create_text(5_000), "chunked": create_text(400_000)}
        for name, value in strings.items():
            await self.execute_write(["SET", prefix + name, "overwritten"], "OK")
            await self.execute_write(["SET", prefix + name, value], "OK")
            await self.execute_checked(["GET", prefix + name], value)
        hashes = {
            "inline-hash": {"name": "Ada"},
            "body-hash": {f"field-{index}": create_text(200 + index) for index in range(40)},
            "row-hash": {f"item-{index}": str(index) for index in range(200)} | {"save": create_text(400_000)},
        }
        for name, fields in hashes.items():
            pairs = itertools.chain(["gold", "500", "deleted", "1"], *fields.items())
            await self.execute_write(["HSET", prefix + name, *pairs], len(fields) + 2)
            await self.execute_write(["HINCRBY", prefix + name, "gold", -100], 400)
            await self.execute_write(["HDEL", prefix + name, "deleted"], 1)
            await self.execute_checked(
                ["HMGET", prefix + name, "gold", "deleted", *fields], ["400", None, *fields.values()]
            )
            await self.execute_checked(["HLEN", prefix + name], len(fields) + 1)
        await self.execute_write(["INCR", prefix + "deleted"], 1)
        await self.execute_write(["DEL", prefix + "deleted"], 1)
        await self.execute_write(["HSET", prefix + "inline", "field", "value"], {"error": "WRONGTYPE"})
        id_prefix = "permanent:" if self.cluster.format_version > 1 else ""
        random_uuid = f"{id_prefix}9b1deb4d-3b7d-4bad-9bdd-{next(self.request_numbers):012x}"
        await self.execute_checked(["REQID", random_uuid, "INCR", prefix + "counter"], 1)
        for name in [*strings, *hashes, "deleted", "counter"]:
            command = ["KEYVERSION", prefix + name]
            await self.execute_checked(command, await self.cluster.execute_command(command))

    async def write_to_all_shards(self, name: str) -> None:
        for hash_tag in HASH_TAGS:
            await self.write_values(f"{hash_tag}:{name}:")

    async def write_trades_and_deadlines(self, name: str) -> None:
        for seller_tag, buyer_tag in itertools.pairwise([*HASH_TAGS, SIBLING_HASH_TAG]):
            seller, buyer = f"{seller_tag}:{name}:seller", f"{buyer_tag}:{name}:buyer"
            trade = encode_transaction(["HINCRBY", seller, "swords", -1], ["HINCRBY", buyer, "swords", 1])
            await self.execute_checked(["REQID", self.create_request_id(), *trade], [1, [-1, 1]])
            await self.execute_checked(["HGET", seller, "swords"], "-1")
            await self.execute_checked(["HGET", buyer, "swords"], "1")
            await self.execute_write(["PEXPIREAT", seller, DEADLINE_MILLIS], 1)
            await self.execute_checked(["PEXPIRETIME", seller], DEADLINE_MILLIS)
            await self.execute_write(["SET", f"{buyer}:lease", "expired", "PX", 1], "OK")
            await asyncio.sleep(1)
            await self.execute_checked(["GET", f"{buyer}:lease"], None)
        await self.cluster.execute_command(["SESSION", "NEW", "REQID", name, "SET", f"{{{name}}}:key", "erased"])
        await self.cluster.execute_command(["ERASETAG", name])
        await self.execute_checked(["FRESH", "GET", f"{{{name}}}:key"], None)

    def start_load(self) -> None:
        keys = [f"{hash_tag}:player-{index}" for hash_tag in HASH_TAGS for index in range(2)]
        self.load_tasks = [asyncio.create_task(self.repeat_purchases(key, key)) for key in keys]

    def start_trades(self) -> None:
        self.load_tasks += [
            asyncio.create_task(self.repeat_purchases(f"{payer_tag}:payer", f"{recipient_tag}:recipient"))
            for payer_tag, recipient_tag in itertools.pairwise(HASH_TAGS)
        ]

    async def stop_load(self) -> None:
        for task in self.load_tasks:
            task.cancel()
        for result in await asyncio.gather(*self.load_tasks, return_exceptions=True):
            if isinstance(result, Exception):
                raise result

    async def repeat_purchases(self, payer_key: str, key: str) -> None:
        """The purchase that is in flight at the end must take effect exactly once when it is repeated."""
        token = "NEW"
        purchase = encode_transaction(["HINCRBY", payer_key, "gold", -5], ["HINCRBY", key, "items", 1])
        for count in itertools.count():
            command: Command = ["REQID", self.create_request_id(), *purchase]
            expected = [1, [-5 * (count + 1), count + 1]]
            try:
                token, reply = await self.cluster.execute_command(["SESSION", token, *command])
                if reply != expected:
                    raise ValueError(f"purchase {count} of {key} replied {reply}, expected {expected}")
                await asyncio.sleep(0.02)
            except asyncio.CancelledError:
                self.add_check(token, command, expected)
                self.add_check(token, ["FRESH", "HGET", key, "items"], str(count + 1))
                raise
            self.add_check(token, encode_transaction(["REQUIRE", key, "items", "GE", count + 1]), [1, ["OK"]])
            self.add_check(token, command, expected)
