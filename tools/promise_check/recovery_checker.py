"""Checks what a forced recovery still promises. A write is lost if it was acknowledged but is not in the final ledger."""

from collections.abc import Iterator
from itertools import pairwise

from .checker import PlayerChecker, get_position
from .history import Attempt, RunSettings, Violation, group_attempts, partition_attempts
from .leases import LEASE_KINDS, check_lease
from .recovery_trades import RECOVERY_TRADE_KINDS, RecoveryTradeChecker

# The surviving member, which has no injected lag, must hold every write that is older than this when it is isolated.
# The interval of a data_loss starts this long before the isolation.
MAX_REPLICATION_LAG_SECONDS = 3


class RecoveryChecker:
    """The rules about one player's keys. Each read with a session carries the token of the write of that name.

    `losses` are those that may affect the player's shard.
    """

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
            if write.is_concurrent(loss) and write_id not in ledger
        }

    def check_token_reads(self) -> Iterator[Violation]:
        for read in self.token_reads:
            status, write = read.get_status(), self.writes[read.session]
            loss = self.losses_by_lost_write_id.get(read.session)
            is_from_other_cluster = read.is_from_other_cluster(write, self.restores)
            # Only a session without SPLITS may get an open-ended entry for a write, and only from a split shard.
            is_open_ended_before_recovery = (
                read.is_legacy
                and read.has_open_ended_entry
                and any(write.start_time < item.end_time and item.start_time < read.end_time for item in self.losses)
            )
            if status not in ("OK", "BADTOKEN", "TRYAGAIN", "CLUSTERDOWN", "DISCONNECTED"):
                yield Violation("unexpected reply", [read])
            elif status == "BADTOKEN" and not (loss or is_from_other_cluster or is_open_ended_before_recovery):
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
            and (attempt.kind != "read" or all(attempt.start_time > loss.end_time for loss in self.losses))
        ]
        return PlayerChecker(attempts).check_all()


def check_recovery_history(settings: RunSettings, attempts: list[Attempt]) -> list[Violation]:
    losses = [attempt for attempt in attempts if attempt.kind == "data_loss"]
    restores = [attempt for attempt in attempts if attempt.kind == "restore"]
    violations: list[Violation] = []
    trade_attempts, attempts = partition_attempts(attempts, RECOVERY_TRADE_KINDS)
    if trade_attempts:
        violations += RecoveryTradeChecker(settings, trade_attempts, losses, restores).check_all()
    for name, player_attempts in group_attempts(attempts, lambda attempt: attempt.player).items():
        player_losses = [loss for loss in losses if settings.may_affect(loss, name)]
        if player_attempts[0].kind in LEASE_KINDS:
            writes = [attempt for attempt in player_attempts if attempt.kind == "lease_write"]
            if not any(write.is_concurrent(loss) for write in writes for loss in player_losses):
                violations += check_lease(player_attempts)
            continue
        player = PlayerChecker(player_attempts)
        if player.ledger is None:
            violations.append(Violation("final state unreadable", player_attempts[-1:]))
            continue
        checker = RecoveryChecker(player, player.ledger, player_losses, restores)
        violations += [*checker.check_token_reads(), *checker.check_sequences(), *checker.check_kept_history()]
    if not any(attempt.get_status() == "BADTOKEN" for attempt in attempts):
        violations.append(Violation("no token was refused", losses))
    return violations
