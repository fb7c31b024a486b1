"""Seeds one violation at a time into a valid history of trades with a forced recovery."""

from typing import ClassVar

from . import seeded_violations
from .history import Attempt, RunSettings, Violation
from .recovery_checker import check_recovery_history


class RecoveryTradeTest(seeded_violations.SeededViolationTest):
    """The recovery affects the shard of b, which loses its part of t2. The shard of a is 1."""

    valid_history: ClassVar = {
        "kept_trade": Attempt("trade", "", 1, 2, request_id="t1", gold={"a": -5, "b": 5}),
        "loss": Attempt("data_loss", "", 3, 8, other_shard_ids=[1]),
        "half_trade": Attempt("trade", "", 4, 5, request_id="t2", gold={"a": -7, "b": 7}),
        "report": Attempt("half_done_trades", "", 9, 9, entries={"{b}:t2": 1}),
        "home_read": Attempt("trade_read", "a", 10, 11, session="t1", is_present=True),
        "open_ended_read": Attempt("trade_read", "b", 10, 11, session="t1", outcome="BADTOKEN"),
        "lost_part_read": Attempt("trade_read", "b", 10, 11, session="t2", outcome="BADTOKEN"),
        "final_trade": Attempt("trade", "", 12, 13, request_id="t3", gold={"a": 0, "b": 0}, is_final=True),
        "ledger_a": Attempt("trade_ledger", "a", 14, 15, entries={"t1": 1, "t2": 1, "t3": 1}, gold={"a": -12}),
        "ledger_b": Attempt("trade_ledger", "b", 14, 15, entries={"t1": 1, "t3": 1}, gold={"b": 5}),
    }
    violations = (
        ("half-done trade not named", "report", {"entries": {}}),
        ("half-done trade not named", "report", {"entries": {"{a}:t2": 1}}),
        ("whole trade named as half done", "report", {"entries": {"{b}:t2": 1, "{b}:t1": 1}}),
        ("trade lost, repeated or applied after its refusal", "loss", {"start_time": 6}),
        ("trade lost, repeated or applied after its refusal", "loss", {"other_shard_ids": [0, 1]}),
        ("trade lost, repeated or applied after its refusal", "kept_trade", {"outcome": "CLUSTERDOWN"}),
        ("gold not conserved", "ledger_b", {"gold": {"b": 12}}),
        ("wallets stay unreadable", "final_trade", {"outcome": "TIMEOUT"}),
        ("wallets stay unreadable", "ledger_a", {"outcome": "CLUSTERDOWN"}),
        ("valid token refused", "home_read", {"outcome": "BADTOKEN"}),
        ("valid token refused", "open_ended_read", {"session": "t3", "start_time": 14, "end_time": 15}),
        ("read older than its token", "lost_part_read", {"outcome": "OK"}),
        ("read older than its token", "home_read", {"is_present": False}),
        ("invalid token accepted", "report", {"kind": "restore"}),
        ("unexpected reply", "half_trade", {"outcome": "BADTOKEN"}),
    )

    def check_attempts(self, attempts: list[Attempt]) -> list[Violation]:
        violations = check_recovery_history(RunSettings(2, 30, 0), attempts)
        # Only the tokens of single writes count for that rule.
        return [violation for violation in violations if violation.rule != "no token was refused"]
