import secrets
from collections.abc import Callable
from typing import Any, TypeAlias

from hiredis import pack_command

from ._command import Command
from ._errors import (
    COMMAND_ERROR_CODES,
    RETRYABLE_CODES,
    TEMPORARY_REFUSAL_PREFIXES,
    UNKNOWN_OUTCOME_CODES,
    NotAppliedError,
    OutcomeUnknownError,
    parse_error_code,
)
from ._request_ids import RequestIdClock, find_suggested_time, generate_request_id
from ._session_entries import SessionEntries
from ._token import NO_SEQUENCE, SUMMARY_ID
from ._topology import NO_SHARD, Topology

_MAX_REPLACEMENT_COUNT = 3
# The router refuses a transaction with more participants.
_MAX_PARTICIPANT_COUNT = 15

# Receives the result of a call, or its ShardgateError.
OutcomeHandler: TypeAlias = Callable[[Any], None]


class CallContext:
    """The state that all calls of a client share."""

    def __init__(self) -> None:
        self.topology = Topology()
        self.request_id_clock = RequestIdClock()
        # An ordered set, in deadline order.
        self.unfinished_calls: dict[Call, None] = {}


class Call:
    """One execution of a command. All attempts that can have been applied have the same request ID."""

    def __init__(
        self,
        context: CallContext,
        entries: SessionEntries,
        command: Command[object],
        deadline: float,
        handle_outcome: OutcomeHandler,
        is_cancelled: Callable[[], bool],
    ) -> None:
        self.deadline = deadline
        self.retry_count = 0
        self.is_finished = False
        self.is_awaiting_reply = False
        # The router of the last attempt, which a retry avoids.
        self.last_router: str | None = None
        self.last_error_text: str | None = None
        self._context = context
        self._entries = entries
        self._command = command
        self._handle_outcome = handle_outcome
        self._is_cancelled = is_cancelled
        self._has_unknown_attempt = False
        self._replacement_count = 0
        self._participants: tuple[tuple[int, int], ...] = ()
        # The router has announced that its reply to the current attempt shows no transaction.
        self._is_fold_exact = False
        self._shard_id = shard_id = self._find_shard_id(command.hash_tag)
        self._invalidation_count = entries.begin_call()
        self._sequence = entries.get_sequence(shard_id)
        # The session's entries for the participants of a transaction, and its default entry, by shard ID.
        participant_ids = [self._find_shard_id(hash_tag) for hash_tag in command.participant_tags]
        self._participant_entries = self._find_participant_entries(participant_ids) if participant_ids else {}
        self._default_entry = entries.get_default_entry(shard_id == NO_SHARD or NO_SHARD in participant_ids)
        if self._default_entry != NO_SEQUENCE:
            self._participant_entries[SUMMARY_ID] = self._default_entry
        self._start_summary = context.topology.start_summary
        self._is_fresh = command.is_fresh or (self._sequence != NO_SEQUENCE and not entries.has_own_entry(shard_id))
        self._request_id = ""
        if command.is_write:
            clock = context.request_id_clock
            self._request_id = command.request_id or generate_request_id(clock.get_time_millis(shard_id))
        context.unfinished_calls[self] = None

    def encode_request(self, call_id: int, now: float) -> bytes:
        remaining_millis = max(0, int((self.deadline - now) * 1000))
        self._is_fold_exact = False
        sequence = str(self._sequence)
        if self._participant_entries:
            sequence += "".join(f",{shard_id}={entry}" for shard_id, entry in self._participant_entries.items())
        if self.retry_count > 0 and not self._request_id:
            # With an ID, a later attempt may get the late result of this read.
            self._request_id = str(secrets.randbits(63))
        envelope = (b"CALL", call_id, sequence, int(self._is_fresh), self._request_id, remaining_millis)
        # The type stub of hiredis declares a tuple of one element.
        request: bytes = pack_command(envelope + self._command.arguments)  # type: ignore[arg-type]
        return request

    def prepare_retry(self, error_text: str) -> bool:
        """Records a failed attempt, and returns whether another one may follow."""
        if self._replace_request_id(error_text):
            return True
        error_code = parse_error_code(error_text)
        self.last_error_text = error_text
        self._has_unknown_attempt |= error_code in UNKNOWN_OUTCOME_CODES
        return error_code in RETRYABLE_CODES

    def complete_call(self, reply: object, encoded_sequence: int) -> None:
        try:
            result = self._command.decode_reply(reply)
        except Exception as error:  # noqa: BLE001 - the application's decoder must not fail other calls.
            self.fail_call(f"BADREPLY {type(error).__name__}: {error}", encoded_sequence)
            return
        if self._finish_call(encoded_sequence, self._command.is_write):
            self._handle_outcome(result)

    def fail_call(self, error_text: str, encoded_sequence: int = NO_SEQUENCE) -> None:
        error_code = parse_error_code(error_text)
        is_command_error = error_code in COMMAND_ERROR_CODES
        # After a cancellation, the entries must stay, so that the application's next call gets the error.
        is_bad_token = error_code == "BADTOKEN" and not self._is_cancelled()
        if is_bad_token:
            self._entries.invalidate_all_entries()
        if not self._finish_call(encoded_sequence, is_command_error or is_bad_token or error_code == "BADREPLY"):
            return
        # An earlier call, perhaps of another process, may have used the caller's request ID.
        may_have_other_attempt = self._has_unknown_attempt or self._command.request_id is not None
        holds_for_all_attempts = is_command_error and not error_text.startswith(TEMPORARY_REFUSAL_PREFIXES)
        is_unknown = error_code in UNKNOWN_OUTCOME_CODES or (may_have_other_attempt and not holds_for_all_attempts)
        if self._command.is_write and is_unknown:
            self._handle_outcome(OutcomeUnknownError(error_text, self._request_id))
        else:
            self._handle_outcome(NotAppliedError(error_text))

    def _find_shard_id(self, hash_tag: bytes) -> int:
        return self._context.topology.find_shard_id(hash_tag, self._entries.imported_split_ids)

    def _find_participant_entries(self, shard_ids: list[int]) -> dict[int, int]:
        sequences = {shard_id: self._entries.get_sequence(shard_id) for shard_id in shard_ids}
        entries = [(shard_id, sequence) for shard_id, sequence in sequences.items() if sequence != NO_SEQUENCE]
        return dict(entries[:_MAX_PARTICIPANT_COUNT])

    def _replace_request_id(self, error_text: str) -> bool:
        """Replaces a generated request ID if error_text refuses its time and no attempt can have been applied."""
        suggested_millis = find_suggested_time(error_text)
        if suggested_millis is None or self._command.request_id is not None or self._has_unknown_attempt:
            return False
        if self._replacement_count >= _MAX_REPLACEMENT_COUNT:
            return False
        self._replacement_count += 1
        self._context.request_id_clock.adopt_time(self._shard_id, suggested_millis)
        self._request_id = generate_request_id(suggested_millis)
        return True

    def add_participant(self, shard_id: int, sequence: int) -> None:
        """The session gets the entry together with the reply, which folds its other entries."""
        if shard_id == NO_SHARD:
            self._is_fold_exact = True
        else:
            self._participants += ((shard_id, sequence),)

    def _finish_call(self, encoded_sequence: int, has_revealed_state: bool) -> bool:
        """Returns False if the call has finished before."""
        if self.is_finished:
            return False
        self.is_finished = True
        del self._context.unfinished_calls[self]
        self._update_entry(encoded_sequence, has_revealed_state)
        self._entries.end_call()
        return True

    def _update_entry(self, encoded_sequence: int, has_revealed_state: bool) -> None:
        topology = self._context.topology
        shard_id = self._shard_id
        # A router announces a new pool or child before its first reply from it.
        if shard_id == NO_SHARD or shard_id in topology.split_shard_ids:
            shard_id = self._find_shard_id(self._command.hash_tag)
        if shard_id == NO_SHARD:
            return
        drops_other_entries = encoded_sequence < NO_SEQUENCE
        sequence = -3 - encoded_sequence if drops_other_entries else encoded_sequence
        if sequence != NO_SEQUENCE:
            self._entries.raise_entry(shard_id, sequence, self._sequence, self._invalidation_count)
        elif has_revealed_state:
            self._entries.fold_entry(shard_id)
        if encoded_sequence != NO_SEQUENCE:
            self._entries.record_reply(shard_id, self._start_summary, self._default_entry)
        if drops_other_entries:
            for participant_id, entry in self._participants:
                if participant_id == SUMMARY_ID:
                    self._entries.add_summary(entry, shard_id)
                else:
                    self._entries.add_participant(participant_id, entry, self._participant_entries.get(participant_id))
            self._entries.invalidate_other_entries(shard_id, self._is_fold_exact)
