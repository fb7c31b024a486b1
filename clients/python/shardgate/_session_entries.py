from dataclasses import dataclass

from ._token import (
    INITIAL_SUMMARY,
    MIN_RECOVERY_GAP,
    NO_SEQUENCE,
    SUMMARY_ID,
    UNKNOWN_SHARDS_SUMMARY,
    fold_sequence,
    has_evicted,
    is_exact,
    mark_eviction,
    merge_summaries,
    unfold_sequence,
)
from ._topology import list_ancestor_ids

_MAX_IDLE_ENTRY_COUNT = 64


@dataclass(slots=True)
class _Entry:
    sequence: int
    is_valid: bool
    # While it is invalid, calls carry it as a folded sequence, because it may precede a transaction or a duplicate.
    is_folded: bool = False
    # The entry is folded, and the session may have seen a write whose sequence it lacks.
    is_open_ended: bool = False


def _create_open_ended_entry(sequence: int) -> _Entry:
    return _Entry(sequence, is_valid=False, is_folded=True, is_open_ended=True)


class SessionEntries:
    """A valid entry covers everything that the session has seen of its shard.

    A missing or invalid entry makes a read fresh. A late reply could restore an older sequence, so entries are evicted
    only while no call is in flight, and an invalid entry becomes valid only through a call that began after the
    invalidation. A child inherits its nearest ancestor's entry. The summary stands for the evicted entries.
    """

    def __init__(self, sequences: dict[int, int]) -> None:
        # Least recently raised first.
        self._entries: dict[int, _Entry] = {}
        self._in_flight_count = 0
        self._invalidation_count = 0
        # The invalidation count after the last invalidate_other_entries, which also covers missing entries.
        self._last_drop_count = 0
        # The last _last_drop_count that has made the entries open-ended.
        self._last_widening_count = 0
        # The splits that the imported token shows. They apply to no other session, because a token may be forged.
        self.imported_split_ids: set[int] = set()
        for shard_id, encoded_sequence in sequences.items():
            if shard_id == SUMMARY_ID:
                continue
            sequence = unfold_sequence(encoded_sequence)
            is_folded = sequence != encoded_sequence
            self.imported_split_ids.update(list_ancestor_ids(shard_id))
            is_open_ended = is_folded and not is_exact(encoded_sequence)
            self._entries[shard_id] = _Entry(sequence, not is_folded, is_folded, is_open_ended)
        summary = sequences.get(SUMMARY_ID, INITIAL_SUMMARY)
        # NO_SEQUENCE until the first reply with a sequence.
        self._summary = summary if self._entries or has_evicted(summary) else NO_SEQUENCE

    def begin_call(self) -> int:
        """Returns the value to pass to raise_entry with the call's reply."""
        self._in_flight_count += 1
        return self._invalidation_count

    def end_call(self) -> None:
        self._in_flight_count -= 1
        if self._in_flight_count > 0 or len(self._entries) <= _MAX_IDLE_ENTRY_COUNT:
            return
        for shard_id in list(self._entries)[:-_MAX_IDLE_ENTRY_COUNT]:
            if self._entries.pop(shard_id).sequence != NO_SEQUENCE:
                self._summary = mark_eviction(self._get_summary())
            for ancestor_id in self._entries.keys() & list_ancestor_ids(shard_id):
                self._entries[ancestor_id] = _create_open_ended_entry(self._entries[ancestor_id].sequence)

    def get_default_entry(self, has_unknown_pool: bool) -> int:
        """Returns what a call sends for the shards without an entry, and for those of an unknown pool."""
        is_needed = has_evicted(self._summary) or (has_unknown_pool and self._summary != NO_SEQUENCE)
        return mark_eviction(self._summary) if is_needed else NO_SEQUENCE

    def record_reply(self, shard_id: int, start_summary: int, sent_default_entry: int) -> None:
        """Follows the update of the entry for a call that has begun at start_summary."""
        if self._summary == UNKNOWN_SHARDS_SUMMARY != sent_default_entry:
            # The new entry would replace a default entry that the shard has not seen.
            self._set_open_ended_entry(shard_id, 0)
        self.add_summary(start_summary, shard_id)

    def add_summary(self, summary: int, shard_id: int) -> None:
        """Adds the summary of a reply from shard_id."""
        self._summary = summary if self._summary == NO_SEQUENCE else merge_summaries(self._summary, summary)
        if summary == UNKNOWN_SHARDS_SUMMARY:
            for other_id in self._entries.keys() - {shard_id}:
                self._entries[other_id] = _create_open_ended_entry(0)

    def get_sequence(self, shard_id: int) -> int:
        entry = self._find_nearest_entry(shard_id)
        if entry and entry.is_valid:
            return entry.sequence
        if entry and entry.is_folded:
            return fold_sequence(entry.sequence, is_open_ended=entry.is_open_ended)
        return NO_SEQUENCE

    def add_participant(self, shard_id: int, new_entry: int, sent_entry: int | None) -> None:
        """Makes the entries of all slots of a participant of the session's transaction open-ended.

        Each is then at most new_entry. It rises to that only if the shard has accepted it, as this call's sent_entry.
        An exact new_entry is that of a read.
        """
        descendant_ids = [entry_id for entry_id in self._entries if shard_id in list_ancestor_ids(entry_id)]
        if is_exact(new_entry) and not descendant_ids:
            self.raise_entry(
                shard_id, new_entry, NO_SEQUENCE if sent_entry is None else sent_entry, self._invalidation_count
            )
            return
        sequence = unfold_sequence(new_entry)
        if sent_entry == self.get_sequence(shard_id):
            self._entries[shard_id] = _create_open_ended_entry(sequence)
        for entry_id in (*descendant_ids, shard_id):
            self._set_open_ended_entry(entry_id, sequence)

    def has_own_entry(self, shard_id: int) -> bool:
        return shard_id in self._entries

    def raise_entry(self, shard_id: int, new_entry: int, sent_entry: int, invalidation_count_at_begin: int) -> None:
        """Records the new_entry of the reply to a call that has carried sent_entry."""
        is_folded = is_exact(new_entry)
        sequence = unfold_sequence(new_entry) if is_folded else new_entry
        source = self._find_nearest_entry(shard_id) or _Entry(NO_SEQUENCE, True)
        if (
            source.sequence != NO_SEQUENCE
            and abs(source.sequence - sequence) >= MIN_RECOVERY_GAP
            and sent_entry not in (sequence, self.get_sequence(shard_id))
        ):
            # No shard has seen both sequences, so the higher one could hide the loss of the lower.
            self._set_open_ended_entry(shard_id, sequence)
            self._invalidation_count += 1
            return
        entry = self._entries.pop(shard_id, None)
        if entry is None:
            entry = _Entry(source.sequence, source.is_valid, source.is_folded, source.is_open_ended)
            is_folded |= invalidation_count_at_begin < self._last_drop_count
            entry.is_open_ended |= invalidation_count_at_begin < self._last_widening_count
        self._invalidation_count += is_exact(new_entry)
        entry.sequence = max(entry.sequence, sequence)
        if invalidation_count_at_begin == self._invalidation_count:
            entry.is_valid, entry.is_folded, entry.is_open_ended = True, False, False
        elif is_folded or not entry.is_valid:
            entry.is_valid, entry.is_folded = False, True
        self._entries[shard_id] = entry

    def fold_entry(self, shard_id: int) -> None:
        """Makes the next read fresh. The sequence stays, so that the shard can refuse it after a forced recovery."""
        source = self._find_nearest_entry(shard_id)
        self._entries.pop(shard_id, None)
        self._entries[shard_id] = _create_open_ended_entry(source.sequence if source else NO_SEQUENCE)
        self._invalidation_count += 1

    def invalidate_other_entries(self, kept_shard_id: int, is_fold_exact: bool) -> None:
        """Unless is_fold_exact, the session may have seen a transaction whose other parts have unknown sequences."""
        for shard_id, entry in self._entries.items():
            entry.is_valid &= shard_id == kept_shard_id
            entry.is_folded |= shard_id != kept_shard_id
            entry.is_open_ended |= shard_id != kept_shard_id and not is_fold_exact
        self._invalidation_count += 1
        self._last_drop_count = self._invalidation_count
        if not is_fold_exact:
            self._last_widening_count = self._last_drop_count

    def invalidate_all_entries(self) -> None:
        self._summary = NO_SEQUENCE
        self._entries = {shard_id: _Entry(NO_SEQUENCE, False) for shard_id in self._entries}
        self._invalidation_count += 1

    def export_sequences(self) -> dict[int, int]:
        return {SUMMARY_ID: self._get_summary()} | {shard_id: self.get_sequence(shard_id) for shard_id in self._entries}

    def _get_summary(self) -> int:
        return INITIAL_SUMMARY if self._summary == NO_SEQUENCE else self._summary

    def _set_open_ended_entry(self, shard_id: int, max_sequence: int) -> None:
        source = self._find_nearest_entry(shard_id)
        sequence = min(source.sequence, max_sequence) if source and source.sequence != NO_SEQUENCE else max_sequence
        self._entries.pop(shard_id, None)
        self._entries[shard_id] = _create_open_ended_entry(sequence)

    def _find_nearest_entry(self, shard_id: int) -> _Entry | None:
        return self._entries.get(shard_id) or next(
            filter(None, map(self._entries.get, list_ancestor_ids(shard_id))), None
        )
