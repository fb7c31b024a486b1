"""Checks what a forced recovery still promises. A write is lost if it was acknowledged but is not in the final ledger."""

from collections.abc import Iterator
from itertools import pairwise

from .checker import PlayerChecker, get_position, group_attempts
from .history import Attempt, Violation

# The surviving member, which has no injected lag, must hold every write that is older than this when it is isolated.
# The interval of a data_loss starts this long before the isolation.
MAX_REPLICATION_LAG_SECONDS = 3


def is_concurrent(write: Attempt, loss: Attempt) -> bool:
    return loss.start_time < write.end_time and write.start_time < loss.end_time


class RecoveryChecker:
    """The rules about one player's keys. Each read with a session carries the token of the write of that name."""

    def __init__(
        self, player: PlayerChecker, ledger: dict[str, int], losses: list[Attempt], restores: list[Attempt]
    ) -> None:
        self.restores = restores
        self.attempts = player.attempts
        self.losses = losses
        self.writes = {attempt.write_id: attempt for attempt in player.observations if attempt.write_id}
        self.token_reads = [attempt for attempt in player.attempts if attempt.kind == "read" and attempt.session]
        self.losses_by_lost_write_id = {
            write_id: loss
            for write_id, write in self.writes.items()
            for loss in losses
            if is_concurrent(write, loss) and write_id not in ledger
        }

    def check_token_reads(self) -> Iterator[Violation]:
        for read in self.token_reads:
            status, write = read.get_status(), self.writes[read.session]
            loss = self.losses_by_lost_write_id.get(read.session)
            # CALL sends a sequence without a cluster ID, which its client must compare in the reply to MULTIPLEX.
            is_from_other_cluster = not read.is_multiplexed and any(
                write.end_time < item.end_time < read.end_time for item in self.restores
            )
            is_folded_before_recovery = read.has_folded_entry and any(
                write.start_time < item.end_time and item.start_time < read.end_time for item in self.losses
            )
            if status not in ("OK", "BADTOKEN", "TRYAGAIN", "CLUSTERDOWN", "DISCONNECTED"):
                yield Violation("unexpected reply", [read])
            elif status == "BADTOKEN" and not (loss or is_from_other_cluster or is_folded_before_recovery):
                yield Violation("valid token refused", [write, read])
            elif status == "OK" and (is_from_other_cluster or (loss and read.start_time > loss.end_time)):
                yield Violation("invalid token accepted", [write, read, *([loss] if loss else self.restores)])
            elif status == "OK" and get_position(read) < get_position(write):
                yield Violation("read older than its token", [write, read])

    def check_sequences(self) -> Iterator[Violation]:
        """A key version is the sequence of its write."""
        for earlier, later in pairwise(sorted(self.writes.values(), key=lambda write: write.key_version or 0)):
            if earlier.key_version == later.key_version or later.end_time < earlier.start_time:
                yield Violation("sequence reused", [earlier, later])

    def check_kept_history(self) -> Iterator[Violation]:
        """Leaves out the lost writes, and the reads that may have seen them."""
        attempts = [
            attempt
            for attempt in self.attempts
            if attempt.write_id not in self.losses_by_lost_write_id
            and (attempt.kind != "read" or attempt.start_time > self.losses[-1].end_time)
        ]
        return PlayerChecker(attempts).check_all()


def check_recovery_history(attempts: list[Attempt]) -> list[Violation]:
    losses = [attempt for attempt in attempts if attempt.kind == "data_loss"]
    restores = [attempt for attempt in attempts if attempt.kind == "restore"]
    violations: list[Violation] = []
    for player_attempts in group_attempts(attempts, lambda attempt: attempt.player).values():
        player = PlayerChecker(player_attempts)
        if player.ledger is None:
            violations.append(Violation("final state unreadable", player_attempts[-1:]))
            continue
        checker = RecoveryChecker(player, player.ledger, losses, restores)
        violations += [*checker.check_token_reads(), *checker.check_sequences(), *checker.check_kept_history()]
    if not any(attempt.get_status() == "BADTOKEN" for attempt in attempts):
        violations.append(Violation("no token was refused", losses))
    return violations
