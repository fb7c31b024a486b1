from collections.abc import Sequence
from typing import Literal, Self, TypeAlias, TypeVar, cast

from ._command import Argument, Command, Name, create_command
from .decoders import decode_integer, decode_list, decode_text

T = TypeVar("T")
Comparison: TypeAlias = Literal["EQ", "NE", "LT", "LE", "GT", "GE"]


class TransactionResult:
    """Either every step was applied, or the step at failed_guard_index failed and nothing changed."""

    def __init__(self, steps: Sequence[Command[object]], reply: object) -> None:
        status, details = decode_list(reply)
        self.is_applied = status == 1
        self.failed_guard_index = None if self.is_applied else decode_integer(details)
        step_replies = zip(steps, decode_list(details), strict=True) if self.is_applied else ()
        self._results = {step: step.decode_reply(step_reply) for step, step_reply in step_replies}

    def __bool__(self) -> bool:
        return self.is_applied

    def get_result(self, step: Command[T]) -> T:
        """Returns the result of step; the last one if it was added several times."""
        if not self.is_applied:
            raise ValueError(f"the transaction has no results: failed_guard_index={self.failed_guard_index}")
        if step not in self._results:
            raise ValueError("the command is not a step of this transaction")
        return cast(T, self._results[step])


class Transaction:
    """Builds a TXN, whose steps run in order, all or nothing, on up to 16 slots."""

    def __init__(self) -> None:
        self._steps: list[Command[object]] = []

    def add_command(self, command: Command[object]) -> Self:
        if command.request_id is not None:
            raise ValueError(f"a step has request_id={command.request_id}; set it on the result of build_command")
        self._steps.append(command)
        return self

    def require_field(self, key: Name, field: Name, comparison: Comparison, value: int | str | bytes) -> Self:
        """An int compares integers, and reads a missing field as 0. With str or bytes, EQ and NE compare bytes."""
        if isinstance(value, float):
            raise TypeError(f"{value=} is a float, expected int, str or bytes")
        prefix = "INT" if isinstance(value, int) and comparison in ("EQ", "NE") else ""
        return self._add_guard("REQUIRE", key, field, prefix + comparison, value)

    def require_field_exists(self, key: Name, field: Name) -> Self:
        return self._add_guard("REQUIRE", key, field, "EXISTS")

    def require_field_missing(self, key: Name, field: Name) -> Self:
        return self._add_guard("REQUIRE", key, field, "MISSING")

    def require_field_count(self, key: Name, comparison: Comparison, count: int) -> Self:
        return self._add_guard("REQUIRELEN", key, comparison, count)

    def require_value(self, key: Name, comparison: Literal["EQ", "NE"], value: Argument) -> Self:
        return self._add_guard("REQUIREVALUE", key, comparison, value)

    def require_version(self, key: Name, version: int) -> Self:
        """Version 0 requires an absent key."""
        return self._add_guard("REQUIREVERSION", key, version)

    def build_command(self) -> Command[TransactionResult]:
        steps = tuple(self._steps)
        if not steps:
            raise ValueError("a transaction needs at least one step")
        return Command(
            (b"TXN", *(argument for step in steps for argument in (b"%d" % len(step.arguments), *step.arguments))),
            lambda reply: TransactionResult(steps, reply),
            steps[0].hash_tag,
            is_write=any(step.is_write for step in steps),
            is_fresh=any(step.is_fresh for step in steps),
            participant_tags=tuple(dict.fromkeys(step.hash_tag for step in steps))[1:],
        )

    def _add_guard(self, name: str, *operands: Argument) -> Self:
        return self.add_command(create_command(decode_text, name, *operands))
