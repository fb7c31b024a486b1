"""Seeds one violation at a time into a valid history, and expects the checker to name it."""

import unittest
from dataclasses import replace
from typing import Any

from .checker import check_history
from .client import parse_content
from .content import ABSENT_DIGEST
from .history import Attempt, Kind, RunSettings

SETTINGS = RunSettings(shard_count=4, retention_seconds=30, fault_free_seconds=5)


def create_attempt(kind: Kind, start_time: float, position: int | None = None, **fields: Any) -> Attempt:
    attempt = Attempt(kind, "p1", start_time, start_time + 0.5)
    if position is not None:
        attempt.position = attempt.mirror_position = position
        attempt.key_version = position * 10
        attempt.last_write_id = f"w{position}" if kind == "read" else None
    return replace(attempt, **fields)


def create_valid_history() -> dict[str, Attempt]:
    """Includes what the promises allow: a stale token read, and a write that applies after its TIMEOUT."""
    return {
        "first_write": create_attempt("write", 1, 1, write_id="w1", session="a"),
        "second_write": create_attempt(
            "write", 2, 2, write_id="w2", session="b", required_position=1, content_digest="d2"
        ),
        "stale_token_read": create_attempt("read", 3, 1, is_token_read=True, session="a", step=1),
        "own_write_read": create_attempt("read", 3, 2, is_token_read=True, session="b", step=1),
        "login_read": create_attempt("read", 3, 2, is_token_read=True, session="c"),
        "fresh_read": create_attempt("read", 4, 2),
        "absent_content_read": create_attempt("read", 1.5, 1, content_digest=ABSENT_DIGEST, content_version=0),
        "content_read": create_attempt("read", 4, 2, content_digest="d2", content_write_id="w2", content_version=20),
        "invalidated_watch": create_attempt("invalidated_write", 8, write_id="watched", outcome="REJECTED"),
        "no_password": create_attempt("unauthenticated_write", 1, write_id="anonymous", outcome="NOAUTH required"),
        "no_tls": create_attempt("unauthenticated_write", 1, write_id="plain", outcome="DISCONNECTED EOFError"),
        "timeout": create_attempt("write", 6, write_id="w3", outcome="TIMEOUT unknown"),
        "down_read": create_attempt("read", 7, outcome="CLUSTERDOWN not executed"),
        "read_after_timeout": create_attempt("read", 7, 2),
        "refusal": create_attempt("write", 8, write_id="refused", outcome="TRYAGAIN refused", is_multiplexed=True),
        "rejection": create_attempt("write", 8, write_id="rejected", outcome="REJECTED"),
        "rejected_duplicate": create_attempt("write", 9, write_id="rejected", outcome="REJECTED"),
        "duplicate": create_attempt("write", 9, 1, write_id="w1"),
        "conflict": create_attempt("conflicting_write", 9, write_id="conflict", outcome="REQIDREUSED"),
        "old_id": create_attempt("expired_write", 9, write_id="old", outcome="REQIDEXPIRED", request_id_age=3600),
        "pipelined_write": create_attempt("write", 10, 4, write_id="w4", pipeline="p"),
        "pipelined_read": create_attempt("read", 10, 4, pipeline="p", pipeline_index=1),
        "batched_read": create_attempt("read", 10, 4, pipeline="p", pipeline_index=2, key_version=None),
        "tag_pipeline": create_attempt("tag_pipeline", 10, player="", key_versions=[41, 41, 43]),
        "inventory": create_attempt("inventory_read", 10, player="", content_digest="d1", expected_digest="d1"),
        "ledger_scan": create_attempt("ledger_scan", 11, entries={"w1": 1, "w2": 1, "w4": 1}),
        "key_scan": create_attempt("key_scan", 11, player="", entries={"p1": 1}),
        "full_group": Attempt("full_group", "", 20, 30),
        "no_space": create_attempt("write", 32, write_id="no_space", outcome="NOSPACE"),
        "late_duplicate": create_attempt("write", 40, write_id="w2", outcome="REQIDEXPIRED", request_id_age=38),
        "ledger": create_attempt("final_ledger", 50, entries={"w1": 1, "w2": 1, "w3": 1, "w4": 1}),
        "final_read": create_attempt("read", 51, 4),
    }


def create_state(position: int) -> dict[str, Any]:
    return {
        "position": position,
        "mirror_position": position,
        "key_version": position * 10,
        "last_write_id": f"w{position}",
    }


def create_ledger(**changed_counts: int) -> dict[str, Any]:
    counts = {"w1": 1, "w2": 1, "w3": 1, "w4": 1} | changed_counts
    return {"entries": {write_id: count for write_id, count in counts.items() if count}}


# The expected rule, the attempt to change, and its new fields.
SEEDED_VIOLATIONS: list[tuple[str, str, dict[str, Any]]] = [
    ("inventory differs from its model", "inventory", {"content_digest": "d2"}),
    ("acknowledged write lost", "ledger", create_ledger(w2=0)),
    ("write applied twice", "ledger", create_ledger(w3=2)),
    ("write applied twice", "duplicate", {"position": 3, "mirror_position": 3, "key_version": 30}),
    ("refused write applied", "ledger", create_ledger(refused=1)),
    ("refused write applied", "ledger", create_ledger(rejected=1)),
    ("refused write applied", "ledger", create_ledger(conflict=1)),
    ("refused write applied", "ledger", create_ledger(old=1)),
    ("refused write applied", "ledger", create_ledger(watched=1)),
    ("refused write applied", "ledger", create_ledger(anonymous=1)),
    ("refused write applied", "ledger", create_ledger(plain=1)),
    ("wrong content", "content_read", {"content_digest": ABSENT_DIGEST}),
    ("wrong content", "content_read", {"content_write_id": "w1"}),
    ("wrong content", "absent_content_read", {"content_digest": "d2"}),
    ("wrong key version", "content_read", {"content_version": 10}),
    ("wrong key version", "content_read", {"patch_write_id": "w1"}),
    ("unexpected reply", "invalidated_watch", {"outcome": "OK"}),
    ("unexpected reply", "no_password", {"outcome": "OK"}),
    ("unexpected reply", "own_write_read", {"outcome": "BADREPLY answers no pending call", "position": None}),
    ("write never sent", "ledger", create_ledger(unknown=1)),
    ("counter differs from ledger", "ledger", create_ledger(w3=0)),
    ("final state unreadable", "ledger", {"outcome": "TRYAGAIN"}),
    ("uncommitted write read", "read_after_timeout", create_state(3) | {"last_write_id": "refused"}),
    ("uncommitted write read", "ledger_scan", create_ledger(refused=1)),
    ("read older than its token", "own_write_read", create_state(1)),
    ("read older than its session", "login_read", create_state(1)),
    ("stale fresh read", "fresh_read", create_state(1)),
    ("stale fresh read", "read_after_timeout", create_state(1)),
    ("read from the future", "fresh_read", create_state(3)),
    ("read from the future", "fresh_read", {"position": 3, "mirror_position": None, "last_write_id": None}),
    ("write out of order", "first_write", {"start_time": 2.6, "end_time": 2.7}),
    ("two writes at one position", "second_write", {"position": 1, "mirror_position": 1, "key_version": 10}),
    ("half transaction", "fresh_read", {"mirror_position": 1}),
    ("guard or WATCH ignored", "second_write", {"required_position": 0}),
    ("wrong key version", "fresh_read", {"key_version": 21}),
    ("wrong key version", "read_after_timeout", create_state(3) | {"key_version": 20}),
    ("pipeline out of order", "pipelined_read", create_state(3)),
    ("pipeline out of order", "batched_read", create_state(3) | {"key_version": None}),
    ("pipeline out of order", "tag_pipeline", {"key_versions": [42, 41, 43]}),
    ("acknowledged write lost", "tag_pipeline", {"key_versions": [0, 41, 43]}),
    ("scan missed an entry", "ledger_scan", create_ledger(w2=0)),
    ("scan missed an entry", "key_scan", {"entries": {}}),
    ("retry got another reply", "rejected_duplicate", {"outcome": "OK"}),
    ("unexpected reply", "conflict", {"outcome": "OK"}),
    ("unexpected reply", "refusal", {"outcome": "NOSPACE"}),
    ("final state unwritable", "refusal", {"is_final": True}),
    ("unexpected reply", "no_space", {"start_time": 19, "end_time": 19.5}),
    ("unexpected reply", "no_space", {"start_time": 33, "end_time": 33.5}),
    ("unexpected reply", "full_group", {"other_shard_ids": [SETTINGS.get_shard("p1")]}),
    ("unexpected reply", "old_id", {"outcome": "OK"}),
    ("unexpected reply", "duplicate", {"outcome": "REQIDREUSED", "position": None}),
    ("unexpected reply", "own_write_read", {"outcome": "BADTOKEN", "position": None}),
    ("unexpected reply", "read_after_timeout", {"outcome": "TIMEOUT", "position": None}),
    ("request ID expired early", "late_duplicate", {"request_id_age": 10}),
    ("request ID expired early", "late_duplicate", {"request_id_age": None}),
    ("error without a fault", "refusal", {"start_time": 1, "end_time": 2}),
]


class CheckerTest(unittest.TestCase):
    def test_rejects_refusal_outside_call(self) -> None:
        history = create_valid_history()
        settings = replace(SETTINGS, has_ordered_wait=True)
        self.assertEqual(check_history(settings, list(history.values())), [])
        history["refusal"].is_multiplexed = False
        violations = check_history(settings, list(history.values()))
        self.assertEqual([violation.rule for violation in violations], ["ordered command refused"])

    def test_accepts_write_behind_skipped_one_only_after_error(self) -> None:
        for outcome, expected_rules in (("CLUSTERDOWN", []), ("DISCONNECTED", ["write ran behind a skipped one"])):
            history = create_valid_history()
            history["pipelined_write"].is_unconditional = True
            history["skipped_write"] = create_attempt(
                "write", 10, write_id="skipped", outcome=outcome, pipeline="p", pipeline_index=-1, is_unconditional=True
            )
            violations = check_history(SETTINGS, list(history.values()))
            self.assertEqual([violation.rule for violation in violations], expected_rules)

    def test_accepts_valid_history(self) -> None:
        self.assertEqual([], check_history(SETTINGS, list(create_valid_history().values())))

    def test_rejects_empty_history(self) -> None:
        self.assertEqual(["no acknowledged write"], [violation.rule for violation in check_history(SETTINGS, [])])

    def test_detects_seeded_violations(self) -> None:
        for expected_rule, attempt_name, fields in SEEDED_VIOLATIONS:
            with self.subTest(expected_rule=expected_rule, attempt_name=attempt_name):
                history = create_valid_history()
                history[attempt_name] = replace(history[attempt_name], **fields)
                violations = check_history(SETTINGS, list(history.values()))
                self.assertIn(expected_rule, {violation.rule for violation in violations})

    def test_digest_ignores_only_the_expected_patch(self) -> None:
        for items, expected_patch, is_valid in [
            (["patch", "new"], "new", True),
            (["patch", "old"], "new", False),
            (["patch", "old"], None, False),
            ([], "new", False),
        ]:
            with self.subTest(items=items, expected_patch=expected_patch):
                read = create_attempt("read", 1)
                parse_content(read, [None, items, len(items) // 2, 7 if items else 0], expected_patch)
                self.assertEqual(is_valid, read.content_digest == ABSENT_DIGEST)

    def test_computes_shard_from_redis_slot(self) -> None:
        self.assertEqual(12182, replace(SETTINGS, shard_count=16384).get_shard("foo"))
        self.assertEqual(3, replace(SETTINGS, pool_shard_count=1).get_shard("@second:foo"))
