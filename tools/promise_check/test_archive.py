"""Seeds one violation at a time into a valid history with a restore point."""

from typing import ClassVar

from . import seeded_violations
from .archive import ARCHIVE_KINDS, check_restore_points
from .history import Attempt, Violation, partition_attempts
from .test_checker import create_attempt


class RestorePointTest(seeded_violations.SeededViolationTest):
    """The point follows the start of w2, and lacks the concurrent w3."""

    valid_history: ClassVar = {
        "first_write": create_attempt("write", 1, 1, write_id="w1"),
        "trade": Attempt("trade", "", 1, 2, request_id="t1", entries={"a": 1, "b": 1}, gold={"a": -5, "b": 5}),
        "other_write": create_attempt("write", 3, 1, write_id="w2", player="p2"),
        "concurrent_write": create_attempt("write", 2, 2, write_id="w3", end_time=4),
        "read": create_attempt("read", 2, 1),
        "ledger": create_attempt("final_ledger", 9, entries={"w1": 1, "w3": 1}),
        "other_ledger": create_attempt("final_ledger", 9, player="p2", entries={"w2": 1}),
        "restored": create_attempt("restored_ledger", 20, entries={"w1": 1}),
        "other_restored": create_attempt("restored_ledger", 20, player="p2", entries={"w2": 1}),
        "wallets": Attempt("restored_wallets", "", 21, 22, entries={"a": 1, "b": 1}, gold={"a": -5, "b": 5}),
    }
    violations = (
        ("restore point lacks an earlier write", "restored", {"entries": {}}),
        ("restore point lacks an earlier write", "read", {"position": 2}),
        ("restore point lacks an earlier write", "wallets", {"entries": {"a": 0, "b": 0}, "gold": {"a": 0, "b": 0}}),
        ("restored state is no prefix", "restored", {"entries": {"w3": 1}}),
        ("restored write never committed", "restored", {"entries": {"w1": 2}}),
        ("half of a trade", "wallets", {"entries": {"a": 1, "b": 0}, "gold": {"a": -5, "b": 0}}),
        ("restored state unreadable or empty", "restored", {"outcome": "CLUSTERDOWN"}),
        ("restored state unreadable or empty", "wallets", {"outcome": "CLUSTERDOWN"}),
    )

    def check_attempts(self, attempts: list[Attempt]) -> list[Violation]:
        return list(check_restore_points(*partition_attempts(attempts, ARCHIVE_KINDS)))
