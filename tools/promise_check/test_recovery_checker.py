"""Seeds one violation at a time into a valid history with a forced recovery."""

import unittest
from dataclasses import replace
from typing import Any

from .history import Attempt, RunSettings
from .recovery_checker import check_recovery_history
from .test_checker import create_attempt, create_state

SETTINGS = RunSettings(shard_count=1, retention_seconds=30, fault_free_seconds=0)


def list_violated_rules(attempts: list[Attempt]) -> set[str]:
    return {violation.rule for violation in check_recovery_history(SETTINGS, attempts)}


def create_valid_history() -> dict[str, Attempt]:
    """The recovery loses the write at position 2, and w2 then takes that position with a higher key version."""
    return {
        "kept_write": create_attempt("write", 1, 1, write_id="w1", session="w1"),
        "loss": create_attempt("data_loss", 2, player="", end_time=5, shard_ids=[0]),
        "lost_write": create_attempt("write", 3, 2, write_id="lost", session="lost", key_version=15),
        "early_read": create_attempt("read", 4, 2, session="lost", last_write_id="lost", key_version=15),
        "new_write": create_attempt("write", 6, 2, write_id="w2", session="w2"),
        "lost_token_read": create_attempt("read", 7, session="lost", outcome="BADTOKEN lost"),
        "kept_token_read": create_attempt("read", 7, 2, session="w2"),
        "ledger": create_attempt("final_ledger", 8, entries={"w1": 1, "w2": 1}),
    }


def create_missed_term_history() -> dict[str, Attempt]:
    """The missed term acknowledges w2 with key version 25. The survivor keeps its own execution, with version 20."""
    return {
        "kept_write": create_attempt("write", 1, 1, write_id="w1", session="w1"),
        "loss": create_attempt("data_loss", 2, player="", end_time=9, has_missed_term=True, shard_ids=[0]),
        "write": create_attempt("write", 6, 2, write_id="w2", session="w2", key_version=25, content_digest="d2"),
        "lost_write": create_attempt("write", 7, 3, write_id="lost", session="lost"),
        "token_read": create_attempt("read", 10, session="w2", outcome="BADTOKEN lost"),
        "lost_token_read": create_attempt("read", 10, session="lost", outcome="BADTOKEN lost"),
        "content_read": create_attempt("read", 10, 2, content_digest="d2", content_write_id="w2", content_version=20),
        "ledger": create_attempt("final_ledger", 11, entries={"w1": 1, "w2": 1}),
    }


# The expected rule, the attempt to change, and its new fields.
SEEDED_VIOLATIONS: list[tuple[str, str, dict[str, Any]]] = [
    ("invalid token accepted", "lost_token_read", create_state(2) | {"outcome": "OK"}),
    ("valid token refused", "kept_token_read", {"outcome": "BADTOKEN", "position": None}),
    ("read older than its token", "early_read", create_state(1)),
    ("read older than its token", "kept_token_read", create_state(1)),
    ("sequence reused", "lost_write", {"key_version": 20}),
    ("sequence reused", "lost_write", {"key_version": 21}),
    ("acknowledged write lost", "loss", {"start_time": 4}),
    ("acknowledged write lost", "ledger", {"entries": {"w1": 1}}),
    ("write applied twice", "ledger", {"entries": {"w1": 1, "w2": 2}}),
    ("uncommitted write read", "kept_token_read", {"last_write_id": "lost"}),
    ("final state unreadable", "ledger", {"outcome": "TRYAGAIN"}),
    ("unexpected reply", "kept_token_read", {"outcome": "TIMEOUT", "position": None}),
    ("no token was refused", "lost_token_read", {"outcome": "TRYAGAIN"}),
]

# The same for create_missed_term_history. The isolation starts at time 5.
MISSED_TERM_VIOLATIONS: list[tuple[str, str, dict[str, Any]]] = [
    ("wrong key version", "loss", {"has_missed_term": False}),
    ("wrong key version", "loss", {"shard_ids": [1]}),
    ("wrong key version", "write", {"start_time": 4, "end_time": 5}),
    ("wrong key version", "write", {"end_time": 9}),
    ("wrong key version", "token_read", create_state(2) | {"outcome": "OK"}),
    ("wrong key version", "content_read", {"key_version": 10}),
    ("wrong content", "content_read", {"content_digest": "d1"}),
    ("sequence reused", "write", {"key_version": 30}),
    ("write applied twice", "ledger", {"entries": {"w1": 1, "w2": 2}}),
    ("acknowledged write lost", "ledger", {"entries": {"w2": 1}}),
    ("invalid token accepted", "lost_token_read", create_state(2) | {"outcome": "OK"}),
]


class RecoveryCheckerTest(unittest.TestCase):
    def test_accepts_valid_history(self) -> None:
        self.assertEqual(set(), list_violated_rules(list(create_valid_history().values())))

    def test_accepts_only_lasting_refusals_of_a_restarted_member_that_missed_a_term(self) -> None:
        cases: list[tuple[dict[str, Any], str, set[str]]] = [
            ({}, "BADTOKEN", set()),
            ({}, "OK", {"invalid token accepted"}),
            ({"has_missed_term": False}, "BADTOKEN", {"valid token refused"}),
            ({"has_restarted": False}, "BADTOKEN", {"valid token refused"}),
            ({"shard_ids": [1]}, "BADTOKEN", {"valid token refused"}),
        ]
        for loss_fields, second_outcome, expected_rules in cases:
            with self.subTest(loss_fields=loss_fields, second_outcome=second_outcome):
                history = create_valid_history()
                loss = replace(history["loss"], has_missed_term=True, has_restarted=True)
                history["loss"] = replace(loss, **loss_fields)
                reads = [create_attempt("read", 7, session="w1", outcome=name) for name in ("BADTOKEN", second_outcome)]
                self.assertEqual(expected_rules, list_violated_rules([*history.values(), *reads]))

    def test_accepts_a_token_between_two_recoveries_that_could_each_refuse_it(self) -> None:
        history = create_valid_history()
        history["loss"] = replace(history["loss"], has_missed_term=True, has_restarted=True)
        later_attempts = [
            create_attempt("read", 7, 2, session="w1"),
            replace(history["loss"], start_time=10, end_time=15),
            create_attempt("read", 16, session="w1", outcome="BADTOKEN"),
        ]
        self.assertEqual(set(), list_violated_rules([*history.values(), *later_attempts]))

    def test_ignores_only_the_positions_that_the_missed_term_acknowledged(self) -> None:
        for start_time, shard_ids, is_reported in [(-1, [0], False), (-1, [1], True), (2, [0], True)]:
            with self.subTest(start_time=start_time, shard_ids=shard_ids):
                history = create_valid_history()
                loss = replace(history["loss"], has_missed_term=True, start_time=start_time, shard_ids=shard_ids)
                history["loss"] = loss
                history["ledger"].entries["lost"] = 1
                rules = list_violated_rules(list(history.values()))
                self.assertEqual(is_reported, "two writes at one position" in rules)

    def test_ignores_the_key_version_that_the_missed_term_acknowledged(self) -> None:
        history = create_missed_term_history()
        self.assertEqual(set(), list_violated_rules(list(history.values())))
        read_before_recovery = create_attempt("read", 6.6, 2, session="w2", key_version=25)
        self.assertEqual(set(), list_violated_rules([*history.values(), read_before_recovery]))

    def test_detects_violations_outside_the_missed_term_exemption(self) -> None:
        for expected_rule, attempt_name, fields in MISSED_TERM_VIOLATIONS:
            with self.subTest(expected_rule=expected_rule, attempt_name=attempt_name, fields=fields):
                history = create_missed_term_history()
                history[attempt_name] = replace(history[attempt_name], **fields)
                self.assertIn(expected_rule, list_violated_rules(list(history.values())))

    def test_detects_a_refusal_before_the_recovery_that_allows_it(self) -> None:
        for start_time, expected_rules in [(1.5, {"valid token refused"}), (9, set())]:
            with self.subTest(start_time=start_time):
                history = create_missed_term_history()
                history["loss"].has_restarted = True
                reads = [create_attempt("read", time, session="w1", outcome="BADTOKEN") for time in (start_time, 10)]
                self.assertEqual(expected_rules, list_violated_rules([*history.values(), *reads]))

    def test_detects_seeded_violations(self) -> None:
        for expected_rule, attempt_name, fields in SEEDED_VIOLATIONS:
            with self.subTest(expected_rule=expected_rule, attempt_name=attempt_name):
                history = create_valid_history()
                history[attempt_name] = replace(history[attempt_name], **fields)
                self.assertIn(expected_rule, list_violated_rules(list(history.values())))
