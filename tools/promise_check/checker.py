"""Checks a history against the promises. Each rule yields the violations that it finds."""

from bisect import bisect_left
from collections.abc import Iterable, Iterator
from itertools import accumulate, groupby, pairwise

from .content import ABSENT_DIGEST
from .erasure import ERASURE_KINDS, check_account
from .history import (
    CLOCK_SKEW_SECONDS,
    STORED_STATUSES,
    UNKNOWN_STATUSES,
    Attempt,
    RunSettings,
    Violation,
    group_attempts,
    partition_attempts,
)
from .leases import LEASE_KINDS, check_lease
from .request_ids import REQUEST_ID_KINDS, check_request_id
from .trades import TRADE_KINDS, check_trades

EXPECTED_STATUSES = {
    "write": (*STORED_STATUSES, "TIMEOUT", "REQIDEXPIRED"),
    "conflicting_write": ("REQIDREUSED", "REQIDEXPIRED", "TIMEOUT"),
    "expired_write": ("REQIDEXPIRED", "TIMEOUT"),
    "invalidated_write": ("REJECTED", "TIMEOUT"),
    "unauthenticated_write": ("NOAUTH",),
    "tag_pipeline": ("OK", "TIMEOUT"),
    "inventory_write": ("OK", "TIMEOUT"),
    "cancellation": ("OK", "TIMEOUT", "REQIDEXPIRED"),
    "lease_write": ("OK", "TIMEOUT"),
    "account_write": ("OK", "TIMEOUT"),
    "erasure": ("OK", "TIMEOUT"),
}
# The time within which a group has to detect that its volumes have free space again.
MAX_SPACE_REPORT_SECONDS = 3


def get_position(attempt: Attempt) -> int:
    return attempt.position or 0


def select_newer(first: Attempt, second: Attempt) -> Attempt:
    return max(first, second, key=get_position)


class CompletionIndex:
    """Finds the highest position among the attempts that ended before a time."""

    def __init__(self, attempts: Iterable[Attempt]) -> None:
        ordered_attempts = sorted(attempts, key=lambda attempt: attempt.end_time)
        self.end_times = [attempt.end_time for attempt in ordered_attempts]
        self.maxima = list(accumulate(ordered_attempts, select_newer))

    def check_visibility(self, rule: str, attempt: Attempt, time: float, minimum_increase: int) -> Iterator[Violation]:
        count = bisect_left(self.end_times, time)
        if count and get_position(attempt) < get_position(self.maxima[count - 1]) + minimum_increase:
            yield Violation(rule, [self.maxima[count - 1], attempt])


class PlayerChecker:
    """The rules about one player's keys."""

    def __init__(self, attempts: list[Attempt]) -> None:
        self.attempts = attempts
        self.writes = group_attempts(attempts, lambda attempt: attempt.write_id)
        self.observations = [attempt for attempt in attempts if attempt.position is not None]
        self.completions = CompletionIndex(self.observations)
        self.first_send_times = {
            write_id: min(send.start_time for send in sends) for write_id, sends in self.writes.items()
        }
        ledgers = [attempt for attempt in attempts if attempt.kind == "final_ledger" and attempt.outcome == "OK"]
        self.ledger = ledgers[-1].entries if ledgers else None

    def check_all(self) -> Iterator[Violation]:
        yield from self.check_states()
        yield from self.check_content()
        yield from self.check_real_time_order()
        yield from self.check_stored_replies()
        if self.ledger is None:
            yield Violation("final state unreadable", self.attempts[-1:])
        else:
            yield from self.check_ledger(self.ledger)
            yield from self.check_ledger_scans(self.ledger)

    def check_ledger(self, ledger: dict[str, int]) -> Iterator[Violation]:
        for write_id, sends in self.writes.items():
            statuses = {send.get_status() for send in sends}
            if "OK" in statuses and write_id not in ledger:
                yield Violation("acknowledged write lost", sends)
            if sends[0].is_final and "OK" not in statuses:
                yield Violation("final state unwritable", sends[-1:])
            has_stored_failure = not statuses.isdisjoint(("REJECTED", "TXNABORT", "REQIDREUSED"))
            is_applicable = sends[0].kind == "write" and not statuses.isdisjoint(("OK", *UNKNOWN_STATUSES))
            if write_id in ledger and (has_stored_failure or not is_applicable):
                yield Violation("refused write applied", sends)
        for write_id, application_count in ledger.items():
            if write_id not in self.writes:
                yield Violation("write never sent", [], write_id)
            elif application_count != 1:
                yield Violation("write applied twice", self.writes[write_id])
        newest = max(self.observations, key=get_position, default=None)
        if newest and newest.position != sum(ledger.values()):
            yield Violation("counter differs from ledger", [newest], f"ledger sum {sum(ledger.values())}")
        for read in self.observations:
            if read.last_write_id and read.last_write_id not in ledger:
                yield Violation("uncommitted write read", [read])

    def check_ledger_scans(self, ledger: dict[str, int]) -> Iterator[Violation]:
        for scan in self.attempts:
            if scan.kind != "ledger_scan" or scan.outcome != "OK":
                continue
            for write in self.observations:
                if write.write_id and write.end_time < scan.start_time and write.write_id not in scan.entries:
                    yield Violation("scan missed an entry", [write, scan])
            if not scan.entries.items() <= ledger.items():
                yield Violation("uncommitted write read", [scan])

    def check_states(self) -> Iterator[Violation]:
        """Each position has one write and one key version, and all keys of a transaction change together."""
        states: dict[int, Attempt] = {}
        versions: dict[int, Attempt] = {}
        write_positions: dict[str, Attempt] = {}
        for attempt in self.observations:
            if attempt.mirror_position is None:
                continue
            if attempt.mirror_position != attempt.position:
                yield Violation("half transaction", [attempt])
            if attempt.required_position is not None and attempt.position != attempt.required_position + 1:
                yield Violation("guard or WATCH ignored", [attempt])
            write_id = attempt.write_id or attempt.last_write_id or ""
            first = states.setdefault(get_position(attempt), attempt)
            if (first.write_id or first.last_write_id or "") != write_id:
                yield Violation("two writes at one position", [first, attempt])
            if attempt.key_version is not None:
                first = versions.setdefault(get_position(attempt), attempt)
                if first.key_version != attempt.key_version or (attempt.key_version == 0) != (attempt.position == 0):
                    yield Violation("wrong key version", [first, attempt])
            if (first := write_positions.setdefault(write_id, attempt)).position != attempt.position:
                yield Violation("write applied twice", [first, attempt])
        for earlier, later in pairwise(versions[position] for position in sorted(versions)):
            if (earlier.key_version or 0) >= (later.key_version or 0):
                yield Violation("wrong key version", [earlier, later])

    def check_content(self) -> Iterator[Violation]:
        """A read returns exactly what the last write of the content left, and the key version of its last change."""
        for read in self.observations:
            if read.kind != "read" or not read.content_digest:
                continue
            sends = self.writes.get(read.content_write_id or "", [])
            if read.content_digest != (sends[0].content_digest if sends else ABSENT_DIGEST):
                yield Violation("wrong content", [*sends[:1], read])
            for send in self.writes.get(read.patch_write_id, []) if read.patch_write_id else sends:
                if send.key_version and read.content_version not in (0, send.key_version):
                    yield Violation("wrong key version", [send, read])

    def check_real_time_order(self) -> Iterator[Violation]:
        """Writes, plain reads and FRESH reads are linearizable, and no read shows a write that is sent later."""
        send_times = sorted(
            time for name, time in self.first_send_times.items() if name in (self.ledger or self.writes)
        )
        for attempt in self.observations:
            if attempt.write_id:
                send_time = self.first_send_times[attempt.write_id]
                yield from self.completions.check_visibility("write out of order", attempt, send_time, 1)
                continue
            if not attempt.is_token_read:
                yield from self.completions.check_visibility("stale fresh read", attempt, attempt.start_time, 0)
            is_sent_later = self.first_send_times.get(attempt.last_write_id or "", 0) > attempt.end_time
            if is_sent_later or get_position(attempt) > bisect_left(send_times, attempt.end_time):
                yield Violation("read from the future", [attempt])

    def check_stored_replies(self) -> Iterator[Violation]:
        for sends in self.writes.values():
            answered = [send for send in sends if send.get_status() in STORED_STATUSES]
            if len({(send.outcome, send.position, send.key_version) for send in answered}) > 1:
                yield Violation("retry got another reply", answered)


def check_errors(settings: RunSettings, attempts: list[Attempt]) -> Iterator[Violation]:
    full_groups = [attempt for attempt in attempts if attempt.kind == "full_group"]

    def may_lack_space(attempt: Attempt) -> bool:
        return any(
            attempt.start_time < interval.end_time + MAX_SPACE_REPORT_SECONDS
            and interval.start_time < attempt.end_time
            and (not attempt.player or settings.may_affect(interval, attempt.player))
            for interval in full_groups
        )

    for attempt in attempts:
        status = attempt.get_status()
        if status == "TRYAGAIN" and settings.has_ordered_wait and not attempt.is_multiplexed:
            yield Violation("ordered command refused", [attempt])
        if status == "CLUSTERDOWN" and not attempt.is_multiplexed:
            status = "TRYAGAIN"
        if status == "NOSPACE" and attempt.kind in EXPECTED_STATUSES and may_lack_space(attempt):
            status = "TRYAGAIN"
        # check_request_id and check_account judge these replies.
        if (status == "REQIDREUSED" and attempt.is_cancellable) or (
            status == "REQIDEXPIRED" and attempt.kind == "account_write"
        ):
            continue
        if status not in (*EXPECTED_STATUSES.get(attempt.kind, ("OK",)), "TRYAGAIN", "DISCONNECTED"):
            yield Violation("unexpected reply", [attempt])
        if status == "REQIDEXPIRED" and (attempt.request_id_age or 0) < settings.retention_seconds - CLOCK_SKEW_SECONDS:
            yield Violation("request ID expired early", [attempt])
        is_failure = status in ("TRYAGAIN", *UNKNOWN_STATUSES) and "throttling" not in attempt.outcome
        if is_failure and attempt.kind != "unauthenticated_write" and attempt.end_time < settings.fault_free_seconds:
            yield Violation("error without a fault", [attempt])


def check_session(
    settings: RunSettings, attempts: list[Attempt], players: dict[str, PlayerChecker]
) -> Iterator[Violation]:
    newest: dict[str, Attempt] = {}
    first_use_times: dict[int, float] = {}
    ordered_attempts = sorted(attempts, key=lambda attempt: (attempt.step, attempt.start_time))
    for _, step_attempts in groupby(ordered_attempts, key=lambda attempt: attempt.step):
        observations = [attempt for attempt in step_attempts if attempt.position is not None]
        for attempt in observations:
            first_use_time = first_use_times.setdefault(settings.get_shard(attempt.player), attempt.start_time)
            if attempt.kind != "read":
                continue
            previous = newest.get(attempt.player)
            if previous and get_position(attempt) < get_position(previous):
                yield Violation("read older than its token", [previous, attempt])
            completions = players[attempt.player].completions
            yield from completions.check_visibility("read older than its session", attempt, first_use_time, 0)
        for attempt in observations:
            newest[attempt.player] = select_newer(newest.get(attempt.player, attempt), attempt)


def check_pipeline(attempts: list[Attempt]) -> Iterator[Violation]:
    observations = sorted(
        (item for item in attempts if item.position is not None), key=lambda item: item.pipeline_index
    )
    for earlier, later in pairwise(observations):
        if get_position(later) < get_position(earlier) + (later.kind == "write"):
            yield Violation("pipeline out of order", [earlier, later])


def check_prefix(attempts: list[Attempt], players: dict[str, PlayerChecker]) -> Iterator[Violation]:
    """A write may run without an earlier one only if it has arrived after that one's error was sent."""
    writes = sorted((item for item in attempts if item.is_unconditional), key=lambda item: item.pipeline_index)
    for earlier, later in pairwise(writes):
        ledger = players[earlier.player].ledger or {}
        has_error = earlier.get_status() in ("NOSPACE", "CLUSTERDOWN", "TIMEOUT")
        if later.write_id in ledger and earlier.write_id not in ledger and not has_error:
            yield Violation("write ran behind a skipped one", [earlier, later])


def check_tag_pipelines(attempts: list[Attempt]) -> Iterator[Violation]:
    """The writes of one batch have equal key versions."""
    for attempt in attempts:
        if 0 in attempt.key_versions:
            yield Violation("acknowledged write lost", [attempt])
        elif attempt.key_versions != sorted(attempt.key_versions):
            yield Violation("pipeline out of order", [attempt])


def check_inventories(attempts: list[Attempt]) -> Iterator[Violation]:
    for attempt in attempts:
        if attempt.expected_digest not in ("", attempt.content_digest):
            yield Violation("inventory differs from its model", [attempt])


def check_key_scans(attempts: list[Attempt], players: dict[str, PlayerChecker]) -> Iterator[Violation]:
    scans = [attempt for attempt in attempts if attempt.kind == "key_scan" and attempt.outcome == "OK"]
    for player, checker in players.items():
        creation_time = min((item.end_time for item in checker.observations if item.position), default=float("inf"))
        for scan in scans:
            if creation_time < scan.start_time and player not in scan.entries:
                yield Violation("scan missed an entry", [scan], player)


def create_player_checkers(attempts: list[Attempt]) -> dict[str, PlayerChecker]:
    _, attempts = partition_attempts(attempts, (*LEASE_KINDS, *ERASURE_KINDS, *REQUEST_ID_KINDS))
    groups = group_attempts(attempts, lambda attempt: attempt.player)
    return {player: PlayerChecker(player_attempts) for player, player_attempts in groups.items()}


def check_history(settings: RunSettings, attempts: list[Attempt]) -> list[Violation]:
    trade_attempts, attempts = partition_attempts(attempts, TRADE_KINDS)
    players = create_player_checkers(attempts)
    violations = [
        *check_errors(settings, attempts),
        *check_key_scans(attempts, players),
        *check_tag_pipelines(attempts),
        *check_inventories(attempts),
        *check_trades(settings, trade_attempts),
    ]
    for kinds, check_attempts in ((LEASE_KINDS, check_lease), (ERASURE_KINDS, check_account)):
        kind_attempts, attempts = partition_attempts(attempts, kinds)
        for player_attempts in group_attempts(kind_attempts, lambda attempt: attempt.player).values():
            violations += check_attempts(player_attempts)
    request_id_attempts, attempts = partition_attempts(attempts, REQUEST_ID_KINDS)
    for write_id, write_attempts in group_attempts(request_id_attempts, lambda attempt: attempt.write_id).items():
        player = players[write_attempts[0].player]
        violations += check_request_id(
            settings, write_attempts, player.writes[write_id], write_id in (player.ledger or {})
        )
    for checker in players.values():
        violations += checker.check_all()
    for session_attempts in group_attempts(attempts, lambda attempt: attempt.session).values():
        violations += check_session(settings, session_attempts, players)
    for pipeline_attempts in group_attempts(attempts, lambda attempt: attempt.pipeline).values():
        violations += check_pipeline(pipeline_attempts)
        violations += check_prefix(pipeline_attempts, players)
    if not any(attempt.write_id and attempt.outcome == "OK" for attempt in attempts):
        violations.append(Violation("no acknowledged write", []))
    return violations
