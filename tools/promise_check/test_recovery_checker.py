"""Seeds one violation at a time into a valid history with a forced recovery."""

import unittest
from dataclasses import replace
from typing import Any

from .history import Attempt
from .recovery_checker import check_recovery_history
from .test_checker import SETTINGS, create_attempt, create_state


def list_violated_rules(attempts: list[Attempt]) -> set[str]:
    return {violation.rule for violation in check_recovery_history(SETTINGS, attempts)}


def create_valid_history() -> dict[str, Attempt]:
    """The recovery loses the write at position 2, and w2 then takes that position with a higher key version."""
    return {
        "kept_write": create_attempt("write", 1, 1, write_id="w1", session="w1"),
        "loss": create_attempt("data_loss", 2, player="", end_time=5),
        "lost_write": create_attempt("write", 3, 2, write_id="lost", session="lost", key_version=15),
        "early_read": create_attempt("read", 4, 2, session="lost", last_write_id="lost", key_version=15),
        "new_write": create_attempt("write", 6, 2, write_id="w2", session="w2"),
        "lost_token_read": create_attempt("read", 7, session="lost", outcome="BADTOKEN lost"),
        "kept_token_read": create_attempt("read", 7, 2, session="w2"),
        "ledger": create_attempt("final_ledger", 8, entries={"w1": 1, "w2": 1}),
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


class RecoveryCheckerTest(unittest.TestCase):
    def test_accepts_valid_history(self) -> None:
        self.assertEqual(set(), list_violated_rules(list(create_valid_history().values())))

    def test_detects_the_refusal_of_a_token_from_before_the_recovery(self) -> None:
        read = create_attempt("read", 7, session="w1", outcome="BADTOKEN")
        self.assertEqual({"valid token refused"}, list_violated_rules([*create_valid_history().values(), read]))

    def test_accepts_the_refusal_of_a_kept_write_only_without_splits_on_a_recovered_shard(self) -> None:
        read = create_attempt("read", 7, session="w1", outcome="BADTOKEN", is_legacy=True, has_open_ended_entry=True)
        history = create_valid_history()
        self.assertEqual(set(), list_violated_rules([*history.values(), read]))
        changes: dict[str, Any]
        for changes in ({"session": "w2"}, {"is_legacy": False}, {"has_open_ended_entry": False}):
            with self.subTest(**changes):
                self.assertEqual(
                    {"valid token refused"}, list_violated_rules([*history.values(), replace(read, **changes)])
                )

    def test_recovery_of_another_group_excuses_no_loss_and_no_refusal(self) -> None:
        read = create_attempt("read", 7, session="w1", outcome="BADTOKEN", is_legacy=True, has_open_ended_entry=True)
        history = create_valid_history()
        history["loss"].other_shard_ids = [SETTINGS.list_shard_ids("p1")[1]]
        violations = check_recovery_history(SETTINGS, [*history.values(), read])
        self.assertIn("acknowledged write lost", {violation.rule for violation in violations})
        self.assertIn(read, [item.evidence[-1] for item in violations if item.rule == "valid token refused"])

    def test_requires_the_refusal_of_every_token_from_before_a_restore(self) -> None:
        attempts = [*create_valid_history().values(), create_attempt("restore", 5, player="", end_time=5)]
        refused_read = create_attempt("read", 7, session="w1", outcome="BADTOKEN")
        accepted_read = create_attempt("read", 7, 2, session="w1")
        self.assertEqual(set(), list_violated_rules([*attempts, refused_read]))
        self.assertEqual({"invalid token accepted"}, list_violated_rules([*attempts, accepted_read]))

    def test_detects_a_kept_execution_that_differs_from_the_acknowledged_one(self) -> None:
        history = create_valid_history()
        history["ledger"].entries["lost"] = 1
        self.assertIn("two writes at one position", list_violated_rules(list(history.values())))

    def test_detects_seeded_violations(self) -> None:
        for expected_rule, attempt_name, fields in SEEDED_VIOLATIONS:
            with self.subTest(expected_rule=expected_rule, attempt_name=attempt_name):
                history = create_valid_history()
                history[attempt_name] = replace(history[attempt_name], **fields)
                self.assertIn(expected_rule, list_violated_rules(list(history.values())))
