"""Checks the entries of a session against the rules of the protocol."""

import unittest

from .entries import (
    EXACT_PREFIX,
    MIN_RECOVERY_GAP,
    NO_SEQUENCE,
    OPEN_ENDED_PREFIX,
    SessionEntries,
    widen_entry,
)
from .history import RunSettings, list_path

ROOT, OTHER_ROOT, CHILD = (3,), (4,), (3, 16387)


class SessionEntriesTest(unittest.TestCase):
    def test_child_inherits_the_entry_of_its_ancestor(self) -> None:
        session = SessionEntries({ROOT: 7})
        self.assertEqual((7, NO_SEQUENCE), (session.get_entry(CHILD), session.get_entry(OTHER_ROOT)))

    def test_only_a_later_call_unfolds_an_entry(self) -> None:
        session = SessionEntries({ROOT: 7, OTHER_ROOT: 9})
        session.fold_other_entries(ROOT, is_fold_exact=True)
        session.raise_entry(OTHER_ROOT, 10, 9, fold_count_at_start=0)
        self.assertEqual({ROOT: 7, OTHER_ROOT: EXACT_PREFIX + 10}, session.entries)
        self.assertEqual(OPEN_ENDED_PREFIX + 10, widen_entry(session.get_entry(OTHER_ROOT)))
        session.raise_entry(OTHER_ROOT, 11, EXACT_PREFIX + 10, session.fold_count)
        self.assertEqual(11, session.get_entry(OTHER_ROOT))

    def test_transaction_makes_the_other_entries_open_ended(self) -> None:
        session = SessionEntries({ROOT: 7, OTHER_ROOT: 9, CHILD: EXACT_PREFIX + 8})
        session.fold_other_entries(ROOT, is_fold_exact=False)
        self.assertEqual({ROOT: 7, OTHER_ROOT: OPEN_ENDED_PREFIX + 9, CHILD: OPEN_ENDED_PREFIX + 8}, session.entries)

    def test_sequences_from_both_sides_of_a_gap_keep_the_lower_one(self) -> None:
        session = SessionEntries({ROOT: 8})
        session.raise_entry(ROOT, 8 + MIN_RECOVERY_GAP, 7, session.fold_count)
        self.assertEqual(OPEN_ENDED_PREFIX + 8, session.get_entry(ROOT))

    def test_participant_rises_only_if_the_call_has_carried_its_entry(self) -> None:
        for sent_entry, expected_sequence in ((7, 20), (None, 7)):
            session = SessionEntries({ROOT: 7, CHILD: 9})
            session.add_participant(ROOT, 20, sent_entry)
            self.assertEqual(
                {ROOT: OPEN_ENDED_PREFIX + expected_sequence, CHILD: OPEN_ENDED_PREFIX + 9}, session.entries
            )

    def test_path_of_a_slot_consists_of_the_ancestors_of_its_smallest_shard(self) -> None:
        settings = RunSettings(16, 30, 0)
        path = settings.list_shard_ids("p1")
        self.assertEqual((11, 11), (path[0], len(path)))
        self.assertEqual(path, list_path(path[-1]))
