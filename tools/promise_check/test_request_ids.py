"""Seeds one violation at a time into a valid history of cancellations and reply queries."""

from typing import ClassVar

from . import seeded_violations
from .checker import check_history
from .history import Attempt, Violation
from .test_checker import SETTINGS, create_attempt


class RequestIdTest(seeded_violations.SeededViolationTest):
    valid_history: ClassVar = {
        "write": create_attempt("write", 6, 1, write_id="w1", is_cancellable=True),
        "late_cancellation": create_attempt("cancellation", 6, write_id="w1", has_run=True),
        "query": create_attempt("reply_query", 7, 1, write_id="w1", has_run=True, stored_status="OK"),
        "expired_query": create_attempt("reply_query", 40, write_id="w1", request_id_age=34),
        "unknown_write": create_attempt("write", 8, write_id="w2", outcome="TIMEOUT", is_cancellable=True),
        "cancellation": create_attempt("cancellation", 9, write_id="w2"),
        "retry": create_attempt("write", 10, write_id="w2", outcome="REQIDREUSED", is_cancellable=True),
        "ledger": create_attempt("final_ledger", 50, entries={"w1": 1}),
    }
    violations = (
        ("cancelled write ran", "ledger", {"entries": {"w1": 1, "w2": 1}}),
        ("cancelled write ran", "late_cancellation", {"has_run": False}),
        ("cancellation refused without a write", "cancellation", {"has_run": True}),
        ("wrong stored reply", "query", {"position": 2}),
        ("wrong stored reply", "query", {"write_id": "w2"}),
        ("stored reply lost", "query", {"has_run": False}),
        ("stored reply lost", "expired_query", {"request_id_age": 20}),
        ("unexpected reply", "cancellation", {"start_time": 11}),
        ("unexpected reply", "retry", {"is_cancellable": False}),
    )

    def check_attempts(self, attempts: list[Attempt]) -> list[Violation]:
        return check_history(SETTINGS, attempts)
