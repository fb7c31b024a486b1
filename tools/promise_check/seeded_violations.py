"""The base of the tests that seed one violation at a time into a valid history."""

import unittest
from collections.abc import Mapping
from dataclasses import replace
from typing import Any, ClassVar

from .history import Attempt, Violation


class SeededViolationTest(unittest.TestCase):
    """Import this module, not the class, so that discovery does not run the base."""

    valid_history: ClassVar[Mapping[str, Attempt]]
    # The expected rule, the attempt to change, and its new fields.
    violations: ClassVar[tuple[tuple[str, str, dict[str, Any]], ...]]

    def check_attempts(self, attempts: list[Attempt]) -> list[Violation]:
        raise NotImplementedError

    def test_accepts_valid_history(self) -> None:
        self.assertEqual([], self.check_attempts(list(self.valid_history.values())))

    def test_detects_seeded_violations(self) -> None:
        for expected_rule, name, fields in self.violations:
            with self.subTest(expected_rule=expected_rule, name=name, fields=fields):
                history = {**self.valid_history, name: replace(self.valid_history[name], **fields)}
                self.assertIn(
                    expected_rule, {violation.rule for violation in self.check_attempts(list(history.values()))}
                )
