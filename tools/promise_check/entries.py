"""The state of a session that uses CALL, by the rules of docs/reference/protocol.md."""

from dataclasses import dataclass, field, replace

NO_SEQUENCE = -1
# As a participant, it says that the reply shows no transaction.
NO_SHARD = -1
FOLD_SHIFT = 56
# A router returns such an entry, whose value is a time, only to a session without SPLITS.
TIME_PREFIX = 0x50 << FOLD_SHIFT
OPEN_ENDED_PREFIX = 0x51 << FOLD_SHIFT
EXACT_PREFIX = 0x52 << FOLD_SHIFT
MIN_RECOVERY_GAP = 1 << 22


def is_exact(entry: int) -> bool:
    return entry >= EXACT_PREFIX


def is_open_ended(entry: int) -> bool:
    return TIME_PREFIX <= entry < EXACT_PREFIX


def get_sequence(entry: int) -> int:
    return entry - (
        EXACT_PREFIX if is_exact(entry) else OPEN_ENDED_PREFIX if entry >= OPEN_ENDED_PREFIX + NO_SEQUENCE else 0
    )


def fold_exactly(entry: int) -> int:
    return EXACT_PREFIX + entry if 0 <= entry < 1 << FOLD_SHIFT else entry


def widen_entry(entry: int) -> int:
    """Returns the form of `entry` that a router without ENTRIES accepts."""
    return OPEN_ENDED_PREFIX + get_sequence(entry) if is_exact(entry) else entry


@dataclass
class SessionEntries:
    """A `path` lists the shards of one slot from the root to the smallest one that a router has pushed."""

    entries: dict[tuple[int, ...], int] = field(default_factory=dict)
    # A call unfolds an entry only if this count has not changed since the call began.
    fold_count: int = 0

    def copy_entries(self) -> "SessionEntries":
        return replace(self, entries=self.entries.copy())

    def get_entry(self, path: tuple[int, ...]) -> int:
        """A child without an entry has its nearest ancestor's."""
        return self.entries.get(path, self.get_entry(path[:-1])) if path else NO_SEQUENCE

    def raise_entry(self, path: tuple[int, ...], new_entry: int, sent_entry: int, fold_count_at_start: int) -> None:
        entry = self.get_entry(path)
        if is_open_ended(new_entry):
            self.entries[path] = max(entry, new_entry)
            return
        sequence, new_sequence = get_sequence(entry), get_sequence(new_entry)
        is_distant = sequence != NO_SEQUENCE and abs(sequence - new_sequence) >= MIN_RECOVERY_GAP
        if is_distant and sent_entry not in (entry, new_sequence):
            self.fold_entry(path, new_sequence)
            return
        self.fold_count += is_exact(new_entry)
        if fold_count_at_start == self.fold_count:
            self.entries[path] = max(sequence, new_sequence)
        elif not is_open_ended(sequence):
            prefix = OPEN_ENDED_PREFIX if is_open_ended(entry) else EXACT_PREFIX
            self.entries[path] = prefix + max(sequence, new_sequence)

    def fold_entry(self, path: tuple[int, ...], max_sequence: int | None = None) -> None:
        """Makes the entry open-ended."""
        sequence = get_sequence(self.get_entry(path))
        if max_sequence is not None:
            sequence = max_sequence if sequence == NO_SEQUENCE else min(sequence, max_sequence)
        self.entries[path] = sequence if is_open_ended(sequence) else OPEN_ENDED_PREFIX + sequence
        self.fold_count += 1

    def add_participant(self, path: tuple[int, ...], sequence: int, sent_entry: int | None) -> None:
        if sent_entry == self.get_entry(path):
            self.entries[path] = sequence
        for other_path in [*(other for other in self.entries if other[: len(path)] == path), path]:
            self.fold_entry(other_path, sequence)

    def fold_other_entries(self, path: tuple[int, ...], is_fold_exact: bool) -> None:
        for other_path, entry in self.entries.items():
            if other_path != path:
                self.entries[other_path] = fold_exactly(entry) if is_fold_exact else widen_entry(fold_exactly(entry))
        self.fold_count += 1
