"""Seeds one violation at a time into a valid history with a forced recovery."""

import unittest
from dataclasses import replace
from typing import Any

from .history import Attempt
from .recovery_checker import check_recovery_history
from .test_checker import create_attempt, create_state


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
        self.assertEqual([], check_recovery_history(list(create_valid_history().values())))

    def test_accepts_only_lasting_refusals_after_a_missed_term(self) -> None:
        for has_missed_term, second_outcome, expected_rules in [
            (True, "BADTOKEN", set()),
            (True, "OK", {"invalid token accepted"}),
            (False, "BADTOKEN", {"valid token refused"}),
        ]:
            with self.subTest(has_missed_term=has_missed_term, second_outcome=second_outcome):
                history = create_valid_history()
                history["loss"].has_missed_term = has_missed_term
                reads = [create_attempt("read", 7, session="w1", outcome=name) for name in ("BADTOKEN", second_outcome)]
                violations = check_recovery_history([*history.values(), *reads])
                self.assertEqual(expected_rules, {violation.rule for violation in violations})

    def test_detects_seeded_violations(self) -> None:
        for expected_rule, attempt_name, fields in SEEDED_VIOLATIONS:
            with self.subTest(expected_rule=expected_rule, attempt_name=attempt_name):
                history = create_valid_history()
                history[attempt_name] = replace(history[attempt_name], **fields)
                violations = check_recovery_history(list(history.values()))
                self.assertIn(expected_rule, {violation.rule for violation in violations})
