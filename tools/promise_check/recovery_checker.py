"""Checks what a forced recovery still promises. A write is lost if it was acknowledged but is not in the final ledger."""

from collections.abc import Iterator
from itertools import pairwise

from .checker import PlayerChecker, Violation, get_position, group_attempts
from .history import Attempt


def check_token_read(read: Attempt, write: Attempt, loss: Attempt | None) -> Iterator[Violation]:
    """`read` carries the token of `write`, and `loss` is the recovery that lost that write."""
    status = read.get_status()
    if status not in ("OK", "BADTOKEN", "TRYAGAIN", "DISCONNECTED"):
        yield Violation("unexpected reply", [read])
    elif status == "BADTOKEN" and not loss:
        yield Violation("token of a kept write refused", [write, read])
    elif status == "OK" and loss and read.start_time > loss.end_time:
        yield Violation("token of a lost write accepted", [write, loss, read])
    elif status == "OK" and get_position(read) < get_position(write):
        yield Violation("read older than its token", [write, read])


def check_player(player: PlayerChecker, losses: list[Attempt]) -> Iterator[Violation]:
    if player.ledger is None:
        yield Violation("final state unreadable", player.attempts[-1:])
        return
    writes = {attempt.write_id: attempt for attempt in player.observations if attempt.write_id}
    losses_by_write_id = {
        write_id: loss
        for write_id, write in writes.items()
        for loss in losses
        if write_id not in player.ledger and loss.start_time < write.end_time and write.start_time < loss.end_time
    }
    # A key version is the write's sequence, and a token shows no sequence.
    for earlier, later in pairwise(sorted(writes.values(), key=lambda write: write.key_version or 0)):
        if earlier.key_version == later.key_version or later.end_time < earlier.start_time:
            yield Violation("sequence reused", [earlier, later])
    for read in player.attempts:
        if read.kind == "read" and read.session:
            yield from check_token_read(read, writes[read.session], losses_by_write_id.get(read.session))
    # The history without the lost writes, and without the reads that may have seen them, must keep every promise.
    kept_attempts = [
        attempt
        for attempt in player.attempts
        if attempt.write_id not in losses_by_write_id
        and (attempt.kind != "read" or attempt.start_time > losses[-1].end_time)
    ]
    yield from PlayerChecker(kept_attempts).check_all()


def check_recovery_history(attempts: list[Attempt]) -> list[Violation]:
    losses = [attempt for attempt in attempts if attempt.kind == "data_loss"]
    violations: list[Violation] = []
    for player_attempts in group_attempts(attempts, lambda attempt: attempt.player).values():
        violations += check_player(PlayerChecker(player_attempts), losses)
    if not any(attempt.get_status() == "BADTOKEN" for attempt in attempts):
        violations.append(Violation("no token was refused", losses))
    return violations
