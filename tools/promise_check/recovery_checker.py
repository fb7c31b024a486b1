"""Checks what a forced recovery still promises. A write is lost if it was acknowledged but is not in the final ledger."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import pairwise

from .checker import PlayerChecker, Violation, get_position, group_attempts
from .history import Attempt, RunSettings

# The surviving member, which has no injected lag, must hold every write that is older than this when it is isolated.
# The interval of a data_loss starts this long before the isolation.
MAX_REPLICATION_LAG_SECONDS = 3


def is_concurrent(write: Attempt, loss: Attempt) -> bool:
    return loss.start_time < write.end_time and write.start_time < loss.end_time


def is_acknowledged_after_isolation(write: Attempt, loss: Attempt) -> bool:
    return loss.start_time + MAX_REPLICATION_LAG_SECONDS < write.end_time < loss.end_time


def is_commit_unknown(write: Attempt, loss: Attempt) -> bool:
    """Returns whether the survivor of `loss` may not have known that `write` was committed."""
    return is_concurrent(write, loss) or (loss.has_restarted and write.start_time < loss.end_time)


class RecoveryChecker:
    """The rules about one player's keys. Each read with a session carries the token of the write of that name."""

    def __init__(self, player: PlayerChecker, ledger: dict[str, int], losses: list[Attempt], shard_id: int) -> None:
        self.attempts = player.attempts
        self.losses = losses
        self.missed_term_losses = [loss for loss in losses if loss.has_missed_term and shard_id in loss.shard_ids]
        self.writes = {attempt.write_id: attempt for attempt in player.observations if attempt.write_id}
        self.token_reads = [attempt for attempt in player.attempts if attempt.kind == "read" and attempt.session]
        # By write_id: the recovery after which the write's token must be refused.
        self.invalidations: dict[str, Attempt] = {}
        # A member that missed a term can hold its own execution of such a write, with another position and key version.
        self.uncertain_write_ids: set[str] = set()
        for write_id, write in self.writes.items():
            for loss in losses:
                if is_concurrent(write, loss) and write_id not in ledger:
                    self.invalidations[write_id] = loss
            if any(self.is_from_missed_term(write, loss) for loss in self.missed_term_losses):
                self.uncertain_write_ids.add(write_id)
        self.lost_write_ids = set(self.invalidations)
        for read in self.token_reads:
            if read.get_status() == "BADTOKEN" and read.session not in self.invalidations:
                self.invalidate_last_writes(self.writes[read.session], read)

    def is_from_missed_term(self, write: Attempt, loss: Attempt) -> bool:
        """The tokens of the missed term must be refused after `loss`, so an accepted token is from another term."""
        return is_acknowledged_after_isolation(write, loss) and not any(
            read.session == write.write_id and read.outcome == "OK" and read.start_time > loss.end_time
            for read in self.token_reads
        )

    def list_refusal_causes(self, write: Attempt, read: Attempt) -> list[Attempt]:
        """Returns the recoveries that allow `read` to get BADTOKEN for the token of `write`, a kept write."""
        return [
            loss
            for loss in self.missed_term_losses
            if is_commit_unknown(write, loss) and loss.start_time < read.end_time
        ]

    def invalidate_last_writes(self, write: Attempt, read: Attempt) -> None:
        """A member that missed a term also refuses the tokens of all writes after the last commit that it knew."""
        causes = self.list_refusal_causes(write, read)
        if not causes:
            return
        # Any of these recoveries may have caused the refusal, so only what follows from each of them is required.
        for other in self.writes.values():
            if other is write or write.end_time < other.start_time < other.end_time < causes[0].start_time:
                self.invalidations.setdefault(other.write_id, causes[-1])

    def check_token_reads(self) -> Iterator[Violation]:
        for read in self.token_reads:
            status, write, loss = read.get_status(), self.writes[read.session], self.invalidations.get(read.session)
            is_lost = read.session in self.lost_write_ids
            if status not in ("OK", "BADTOKEN", "TRYAGAIN", "DISCONNECTED"):
                yield Violation("unexpected reply", [read])
            elif status == "BADTOKEN" and not is_lost and not self.list_refusal_causes(write, read):
                yield Violation("valid token refused", [write, read])
            elif status == "OK" and loss and read.start_time > loss.end_time:
                yield Violation("invalid token accepted", [write, loss, read])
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
            replace(attempt, position=None, key_version=None)
            if attempt.write_id in self.uncertain_write_ids
            else attempt
            for attempt in self.attempts
            if attempt.write_id not in self.lost_write_ids
            and (attempt.kind != "read" or attempt.start_time > self.losses[-1].end_time)
        ]
        return PlayerChecker(attempts).check_all()


def check_recovery_history(settings: RunSettings, attempts: list[Attempt]) -> list[Violation]:
    losses = [attempt for attempt in attempts if attempt.kind == "data_loss"]
    violations: list[Violation] = []
    for name, player_attempts in group_attempts(attempts, lambda attempt: attempt.player).items():
        player = PlayerChecker(player_attempts)
        if player.ledger is None:
            violations.append(Violation("final state unreadable", player_attempts[-1:]))
            continue
        checker = RecoveryChecker(player, player.ledger, losses, settings.get_shard(name))
        violations += [*checker.check_token_reads(), *checker.check_sequences(), *checker.check_kept_history()]
    if not any(attempt.get_status() == "BADTOKEN" for attempt in attempts):
        violations.append(Violation("no token was refused", losses))
    return violations
