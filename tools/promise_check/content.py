"""A player's content: a string and a hash that writes delete, re-create and replace as a whole."""

import hashlib
import random
from dataclasses import dataclass
from typing import Literal

from .resp import Command

MEBIBYTE = 1 << 20
# "overwrite" removes every unused one of these fields with HDEL, so the result does not depend on earlier writes.
SMALL_FIELD_NAMES = [f"f{index}" for index in range(100)]
# A small write sets this field to the same value in the content's hash and in the player's state.
PATCH_FIELD = "patch"
# The value is the ID of that write, repeated this many times.
PATCH_REPEAT_COUNT = 20


def format_key(player: str, name: str) -> str:
    return f"{{{player}}}:{name}"


def compute_digest(string_value: str | None, fields: dict[str, str], field_count: int, hash_exists: bool) -> str:
    parts = ["absent" if string_value is None else f"={string_value}", str(field_count), str(hash_exists)]
    parts += [f"{name}={value}" for name, value in sorted(fields.items())]
    return hashlib.sha1(" ".join(parts).encode()).hexdigest()[:16]


ABSENT_DIGEST = compute_digest(None, {}, 0, False)


def build_patch_steps(player: str, write_id: str) -> list[Command]:
    value = write_id * PATCH_REPEAT_COUNT
    return [["HSET", format_key(player, name), PATCH_FIELD, value] for name in ("hash", "state")]


@dataclass(frozen=True)
class Content:
    """The shape of the content. Its bytes derive from the write's ID, so that a retry sends the same command."""

    method: Literal["recreate", "overwrite", "step per field"]
    # None deletes the string, and a field_count of 0 deletes the hash.
    string_size: int | None
    field_count: int
    field_size: int

    def generate_values(self, write_id: str) -> tuple[str | None, dict[str, str]]:
        generator = random.Random(write_id)
        string_value = None if self.string_size is None else generator.randbytes(self.string_size // 2).hex()
        indexes = generator.sample(range(max(self.field_count, len(SMALL_FIELD_NAMES))), self.field_count)
        return string_value, {f"f{index}": generator.randbytes(self.field_size // 2).hex() for index in indexes}

    def build_steps(self, player: str, write_id: str) -> tuple[list[Command], str]:
        """Returns the steps, and the digest of the content after them."""
        string_key, hash_key = format_key(player, "string"), format_key(player, "hash")
        string_value, fields = self.generate_values(write_id)
        steps: list[Command] = [["HSET", format_key(player, "state"), "content_write_id", write_id]]
        steps.append(["HDEL", format_key(player, "state"), PATCH_FIELD])
        steps.append(["DEL", string_key] if string_value is None else ["SET", string_key, string_value])
        if self.method == "overwrite":
            steps.append(["HDEL", hash_key, PATCH_FIELD, *(name for name in SMALL_FIELD_NAMES if name not in fields)])
        else:
            steps.append(["DEL", hash_key])
        if self.method == "step per field":
            steps += [["HSET", hash_key, name, value] for name, value in fields.items()]
        elif fields:
            steps.append(["HSET", hash_key, *(part for item in fields.items() for part in item)])
        return steps, compute_digest(string_value, fields, len(fields), bool(fields))


def select_small_content(generator: random.Random) -> Content:
    """The sizes lie on both sides of the limits of a hash that is stored in one piece: 64 fields, 4 and 16 KiB."""
    return Content(
        generator.choice(["recreate", "overwrite"]),
        generator.choice([None, None, 0, 20, 6000]),
        generator.choice([0, 0, 3, 60, 70, 100]),
        generator.choice([8, 8, 100, 100, 300]),
    )


# About 260 KB, in a string and in a hash that is stored by field.
COLD_CONTENT = Content("recreate", 130_000, 100, 1300)


def select_large_content(generator: random.Random, is_wide: bool) -> Content:
    """Includes the largest value, and nearly the largest request and step count.

    A player keeps its `is_wide`, because "overwrite" cannot follow content with more than 100 fields.
    """
    contents = [
        Content("recreate", 8 * MEBIBYTE, 0, 0),
        Content("recreate", MEBIBYTE, 14, MEBIBYTE),
        Content("recreate", 200_000, 16, 20_000),
        Content("recreate", None, 0, 0),
    ]
    wide_contents = [
        Content("recreate", None, 5000, 60),
        Content("step per field", 100_000, 1000, 200),
        Content("step per field", None, 9900, 20),
    ]
    overwritten_contents = [
        Content("overwrite", MEBIBYTE, 3, 100),
        Content("overwrite", 400_000, 20, 300_000),
        Content("overwrite", 20, 90, 0),
        Content("overwrite", None, 50, 2000),
    ]
    return generator.choice(contents + (2 * wide_contents if is_wide else overwritten_contents))
