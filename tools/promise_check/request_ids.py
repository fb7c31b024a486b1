"""CANCELREQUEST and GETREPLY for the request IDs of the load's writes, and their checks."""

import time
from collections.abc import Iterator

from .client import RecordingClient, Session, Write, parse_transaction
from .content import format_key
from .history import (
    CLOCK_SKEW_SECONDS,
    STORED_STATUSES,
    Attempt,
    Kind,
    RunSettings,
    Violation,
)

REQUEST_ID_KINDS = ("cancellation", "reply_query")


async def send_request_id_command(client: RecordingClient, kind: Kind, write: Write, session: Session | None) -> None:
    router = client.select_router()
    attempt = client.begin_attempt(kind, write.player, router, session)
    attempt.write_id = write.write_id
    name = "CANCELREQUEST" if kind == "cancellation" else "GETREPLY"
    command = [name, format_key(write.player, "state"), write.request_id]
    reply = await client.execute_request(attempt, router, [write.player], command, session)
    if attempt.outcome == "OK":
        attempt.has_run = reply == 0 if kind == "cancellation" else reply is not None
    if kind == "reply_query" and attempt.has_run:
        stored_attempt = Attempt("write", write.player, attempt.start_time)
        parse_transaction(stored_attempt, reply[0])
        attempt.stored_status, attempt.position = stored_attempt.get_status(), stored_attempt.position
    if write.request_id_time is not None:
        attempt.request_id_age = round(time.time() - write.request_id_time, 3)
    client.record_attempt(attempt)


def check_request_id(
    settings: RunSettings, attempts: list[Attempt], sends: list[Attempt], is_applied: bool
) -> Iterator[Violation]:
    """`attempts` are those of REQUEST_ID_KINDS for one write, and `sends` are that write's."""
    results = [send for send in sends if send.get_status() in STORED_STATUSES]
    refusals = [send for send in sends if send.get_status() == "REQIDREUSED"]
    for attempt in (attempt for attempt in attempts if attempt.outcome == "OK"):
        may_have_expired = (attempt.request_id_age or 0) >= settings.retention_seconds - CLOCK_SKEW_SECONDS
        if attempt.kind == "cancellation" and not attempt.has_run:
            if is_applied or results:
                yield Violation("cancelled write ran", [attempt, *sends])
        elif attempt.kind == "cancellation":
            # Only writes without a guard are cancelled, so one that has run is in the ledger.
            if refusals or not (is_applied or may_have_expired):
                yield Violation("cancellation refused without a write", [attempt, *sends])
        elif attempt.has_run:
            has_other_result = any(
                (send.get_status(), send.position) != (attempt.stored_status, attempt.position) for send in results
            )
            if has_other_result or is_applied != (attempt.stored_status == "OK"):
                yield Violation("wrong stored reply", [attempt, *sends])
        elif not may_have_expired and any(send.end_time < attempt.start_time for send in results):
            yield Violation("stored reply lost", [attempt, *results])
    for refusal in refusals:
        if not any(item.kind == "cancellation" and item.start_time < refusal.end_time for item in attempts):
            yield Violation("unexpected reply", [refusal])
