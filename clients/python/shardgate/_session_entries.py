from dataclasses import dataclass

from ._token import NO_SEQUENCE, fold_sequence, unfold_sequence
from ._topology import list_ancestor_ids

_MAX_IDLE_ENTRY_COUNT = 64


@dataclass(slots=True)
class _Entry:
    sequence: int
    is_valid: bool
    # While it is invalid, calls carry it as a folded sequence, because it may precede a transaction or a duplicate.
    is_folded: bool = False


class SessionEntries:
    """A valid entry covers everything that the session has seen of its shard.

    A missing or invalid entry makes a read fresh. A late reply could restore an older sequence, so entries are evicted
    only while no call is in flight, and an invalid entry becomes valid only through a call that began after the
    invalidation. A child inherits its nearest ancestor's entry.
    """

    def __init__(self, sequences: dict[int, int]) -> None:
        # Least recently raised first.
        self._entries: dict[int, _Entry] = {}
        self._in_flight_count = 0
        self._invalidation_count = 0
        # The invalidation count after the last invalidate_other_entries, which also covers missing entries.
        self._last_drop_count = 0
        # The splits that the imported token shows. They apply to no other session, because a token may be forged.
        self.imported_split_ids: set[int] = set()
        for shard_id, encoded_sequence in sequences.items():
            sequence = unfold_sequence(encoded_sequence)
            is_folded = sequence != encoded_sequence
            for ancestor_id in list_ancestor_ids(shard_id):
                self.imported_split_ids.add(ancestor_id)
                # An unfolded entry supersedes its folded ancestors, and is at least as high as the others.
                inherited = sequences.get(ancestor_id, NO_SEQUENCE)
                if not is_folded and inherited > sequence and fold_sequence(inherited) != inherited:
                    sequence = inherited
            self._entries[shard_id] = _Entry(sequence, not is_folded, is_folded)

    def begin_call(self) -> int:
        """Returns the value to pass to raise_entry with the call's reply."""
        self._in_flight_count += 1
        return self._invalidation_count

    def end_call(self) -> None:
        self._in_flight_count -= 1
        if self._in_flight_count > 0 or len(self._entries) <= _MAX_IDLE_ENTRY_COUNT:
            return
        for shard_id in list(self._entries)[:-_MAX_IDLE_ENTRY_COUNT]:
            del self._entries[shard_id]
            for ancestor_id in self._entries.keys() & list_ancestor_ids(shard_id):
                self._entries[ancestor_id].is_valid = False

    def get_sequence(self, shard_id: int) -> int:
        entry = self._find_nearest_entry(shard_id)
        if entry and entry.is_valid:
            return entry.sequence
        return fold_sequence(entry.sequence) if entry and entry.is_folded else NO_SEQUENCE

    def add_participant(self, shard_id: int, sequence: int) -> None:
        """Adds a folded entry for a participant of the session's transaction, unless an older entry covers it."""
        entry = self._find_nearest_entry(shard_id)
        if entry is None or entry.sequence == NO_SEQUENCE:
            self._entries.pop(shard_id, None)
            self._entries[shard_id] = _Entry(sequence, False, True)

    def has_own_entry(self, shard_id: int) -> bool:
        return shard_id in self._entries

    def raise_entry(self, shard_id: int, sequence: int, invalidation_count_at_begin: int) -> None:
        entry = self._entries.pop(shard_id, None)
        if entry is None:
            source = self._find_nearest_entry(shard_id) or _Entry(NO_SEQUENCE, True)
            is_outdated = invalidation_count_at_begin < self._last_drop_count
            entry = _Entry(source.sequence, source.is_valid and not is_outdated, source.is_folded or is_outdated)
        entry.sequence = max(entry.sequence, sequence)
        entry.is_valid |= invalidation_count_at_begin == self._invalidation_count
        entry.is_folded &= not entry.is_valid
        self._entries[shard_id] = entry

    def fold_entry(self, shard_id: int) -> None:
        """Makes the next read fresh. The sequence stays, so that the shard can refuse it after a forced recovery."""
        source = self._find_nearest_entry(shard_id)
        self._entries.pop(shard_id, None)
        self._entries[shard_id] = _Entry(source.sequence if source else NO_SEQUENCE, False, True)
        self._invalidation_count += 1

    def invalidate_other_entries(self, kept_shard_id: int) -> None:
        """The session may have seen a transaction in kept_shard_id, whose other parts its entries may precede."""
        for shard_id, entry in self._entries.items():
            entry.is_valid &= shard_id == kept_shard_id
            entry.is_folded |= shard_id != kept_shard_id
        self._invalidation_count += 1
        self._last_drop_count = self._invalidation_count

    def invalidate_all_entries(self) -> None:
        self._entries = {shard_id: _Entry(NO_SEQUENCE, False) for shard_id in self._entries}
        self._invalidation_count += 1

    def export_sequences(self) -> dict[int, int]:
        return {shard_id: self.get_sequence(shard_id) for shard_id in self._entries}

    def _find_nearest_entry(self, shard_id: int) -> _Entry | None:
        return self._entries.get(shard_id) or next(
            filter(None, map(self._entries.get, list_ancestor_ids(shard_id))), None
        )
