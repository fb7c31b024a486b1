"""Seeds one violation at a time into a valid history of trades."""

import unittest
from dataclasses import replace
from typing import Any

from .history import Attempt, RunSettings
from .trades import check_trades

VALID_HISTORY = {
    "trade": Attempt("trade", "", 1, 6, request_id="t1", entries={"a": 1, "b": 1}, gold={"a": -5, "b": 5}),
    "first_read": Attempt("trade_read", "", 2, 3, session="s", entries={"a": 1}, gold={"a": -5}),
    "second_read": Attempt("trade_read", "", 4, 5, session="s", entries={"b": 1}, gold={"b": 5}),
    "view": Attempt("trade_read", "", 1, 7, entries={"a": 1, "b": 1}, gold={"a": -5, "b": 5}),
    "retry": Attempt("trade", "", 7, 8, request_id="t1", entries={"a": 1, "b": 1}, gold={"a": -5, "b": 5}),
    "final": Attempt("trade_read", "", 9, 10, entries={"a": 1, "b": 1}, gold={"a": -5, "b": 5}, is_final=True),
}


def list_violated_rules(name: str, **changes: Any) -> set[str]:
    history = VALID_HISTORY | {name: replace(VALID_HISTORY[name], **changes)}
    return {violation.rule for violation in check_trades(RunSettings(2, 30, 0), list(history.values()))}


class TradeCheckerTest(unittest.TestCase):
    def test_valid_history_passes(self) -> None:
        self.assertEqual(list_violated_rules("trade"), set())

    def test_each_violation_is_found(self) -> None:
        cases: list[tuple[str, str, dict[str, Any]]] = [
            ("half of a trade", "view", {"entries": {"a": 1, "b": 0}, "gold": {"a": -5, "b": 0}}),
            ("session read before a seen trade", "second_read", {"entries": {"b": 0}, "gold": {"b": 0}}),
            ("fresh read before a seen trade", "final", {"entries": {"b": 0}, "gold": {"b": 0}}),
            ("gold not conserved", "final", {"gold": {"a": -5, "b": 10}}),
            ("trade has two results", "retry", {"outcome": "REJECTED", "entries": {}}),
            ("trade lost, repeated or applied after its refusal", "final", {"entries": {"a": 2, "b": 2}}),
            ("wallets stay unreadable", "final", {"outcome": "CLUSTERDOWN"}),
        ]
        for rule, name, changes in cases:
            with self.subTest(rule):
                self.assertEqual(list_violated_rules(name, **changes), {rule})

    def test_only_a_legacy_read_by_entry_on_an_earlier_router_may_miss_a_trade(self) -> None:
        read: dict[str, Any] = {"entries": {"b": 0}, "gold": {"b": 0}, "is_legacy": True, "has_earlier_router": True}
        self.assertEqual(list_violated_rules("second_read", **read), set())
        cases: list[dict[str, Any]] = [
            {"is_legacy": False},
            {"has_earlier_router": False},
            {"entries": {"a": 0}, "gold": {"a": 0}},
            {"entries": {"b": 0, "c": 0}, "gold": {"b": 0, "c": 0}},
        ]
        for changes in cases:
            with self.subTest(changes):
                rules = list_violated_rules("second_read", **read | changes)
                self.assertEqual(rules, {"session read before a seen trade"})
