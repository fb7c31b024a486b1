"""Seeds one violation at a time into valid histories of a lease and of an account."""

from typing import ClassVar

from . import seeded_violations
from .checker import check_history
from .history import Attempt, Violation
from .test_checker import SETTINGS, create_valid_history


class LeaseAndAccountTest(seeded_violations.SeededViolationTest):
    valid_history: ClassVar = create_valid_history() | {
        "unknown_creation": Attempt(
            "lease_write", "lease", 6, 7, outcome="TIMEOUT", request_id="creation", session="l"
        ),
        "creation": Attempt(
            "lease_write", "lease", 8, 9, request_id="creation", session="l", is_present=True, lifetime_seconds=5
        ),
        "early_read": Attempt("lease_read", "lease", 9, 9.5, is_present=True),
        "renewal": Attempt(
            "lease_write", "lease", 10, 11, request_id="renewal", session="l", is_present=True, lifetime_seconds=15
        ),
        "renewed_read": Attempt("lease_read", "lease", 20, 21, session="l", is_present=True),
        "expired_read": Attempt("lease_read", "lease", 25, 25.5, session="l"),
        "next_read": Attempt("lease_read", "lease", 26, 26.5, session="l"),
        "write": Attempt("account_write", "account", 6, 7, write_id="w1"),
        "read": Attempt("account_read", "account", 8, 9, entries={"w1": 1}),
        "erasure": Attempt("erasure", "account", 10, 12),
        "answered_duplicate": Attempt("account_write", "account", 10, 11, write_id="w1"),
        "refused_duplicate": Attempt("account_write", "account", 11, 11.5, write_id="w1", outcome="REQIDEXPIRED"),
        "late_duplicate": Attempt("account_write", "account", 13, 14, write_id="w1", outcome="REQIDEXPIRED"),
        "query": Attempt("account_reply_query", "account", 15, 16, write_id="w1"),
        "new_write": Attempt("account_write", "account", 17, 18, write_id="w2"),
        "last_read": Attempt("account_read", "account", 19, 20, entries={"w2": 1}),
    }
    violations = (
        ("key expired early", "early_read", {"is_present": False}),
        ("key expired early", "renewed_read", {"is_present": False}),
        ("key outlived its deadline", "renewal", {"lifetime_seconds": 5}),
        ("expired key returned", "next_read", {"is_present": True}),
        ("acknowledged write lost", "read", {"entries": {}}),
        ("acknowledged write lost", "last_read", {"entries": {}}),
        ("erased data returned", "last_read", {"entries": {"w1": 1, "w2": 1}}),
        ("erased request ID answered", "late_duplicate", {"outcome": "OK"}),
        ("erased request ID answered", "query", {"has_run": True}),
        ("request ID expired early", "new_write", {"outcome": "REQIDEXPIRED"}),
        ("request ID expired early", "refused_duplicate", {"start_time": 8, "end_time": 9}),
        ("unexpected reply", "erasure", {"outcome": "REQIDEXPIRED"}),
    )

    def check_attempts(self, attempts: list[Attempt]) -> list[Violation]:
        return check_history(SETTINGS, attempts)
