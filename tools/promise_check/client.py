"""Builds the workload's commands, sends them through random routers and records each attempt."""

import random
import time
import uuid
from dataclasses import dataclass, field, replace
from typing import Any, TextIO

from .content import (
    PATCH_FIELD,
    PATCH_REPEAT_COUNT,
    Content,
    build_patch_steps,
    compute_digest,
    format_key,
)
from .entries import NO_SEQUENCE, NO_SHARD, SessionEntries, get_sequence, is_open_ended
from .history import Attempt, Kind, RunSettings, list_path
from .resp import Call, Command, ErrorReply, Router

CONTENT_HASH_COMMANDS = ("HGETALL", "HLEN", "KEYVERSION")
# The errors of a command that has run, which can reveal state without a sequence.
COMMAND_ERROR_PREFIXES = ("ERR", "WRONGTYPE", "TXNABORT")


@dataclass
class Session:
    """A multiplexed session keeps `entries` in place of the token."""

    name: str
    is_multiplexed: bool = False
    # True for a multiplexed session without TRANSACTIONS, SPLITS and ENTRIES, like one of release 0.2.0's client.
    is_legacy: bool = False
    token: str = "NEW"
    step: int = 0
    entries: SessionEntries = field(default_factory=SessionEntries)

    def finish_step(self) -> None:
        """Must be called while the session has no request in flight."""
        self.step += 1

    def copy_session(self) -> "Session":
        return replace(self, entries=self.entries.copy_entries())


@dataclass
class Write:
    player: str
    write_id: str
    request_id: str = ""
    # The Unix time inside a UUIDv7 request_id.
    request_id_time: float | None = None
    required_position: int | None = None
    guard_steps: list[Command] = field(default_factory=list)
    trailing_steps: list[Command] = field(default_factory=list)
    kind: Kind = "write"
    content: Content | None = None
    is_large: bool = False
    is_final: bool = False
    # Ignored if the write has content.
    patches_content: bool = False
    omits_key_version: bool = False
    is_cancellable: bool = False

    def build_steps(self, attempt: Attempt) -> list[Command]:
        """Sets the content digest of `attempt`."""
        state_key = format_key(self.player, "state")
        content_steps = build_patch_steps(self.player, self.write_id) if self.patches_content else []
        if self.content:
            content_steps, attempt.content_digest = self.content.build_steps(self.player, self.write_id)
        return [
            *self.guard_steps,
            *content_steps,
            ["HINCRBY", state_key, "position", 1],
            ["HSET", state_key, "last_write_id", self.write_id],
            ["INCR", format_key(self.player, "mirror")],
            ["HINCRBY", format_key(self.player, "ledger"), self.write_id, 1],
            build_version_step(self.player, self.omits_key_version),
            *self.trailing_steps,
        ]


def build_version_step(player: str, omits_key_version: bool) -> Command:
    """A router batches only pipelined transactions without KEYVERSION, so those have another step in its place."""
    return ["TYPE" if omits_key_version else "KEYVERSION", format_key(player, "state")]


def parse_version_step(reply: int | str) -> int | None:
    return reply if isinstance(reply, int) else None


def build_transaction(steps: list[Command]) -> Command:
    command: list[str | int] = ["TXN"]
    for step in steps:
        command += [len(step), *step]
    return command


def build_read(player: str, includes_content: bool = False, omits_key_version: bool = False) -> Command:
    state_key, hash_key = format_key(player, "state"), format_key(player, "hash")
    steps: list[Command] = [
        ["HMGET", state_key, "position", "last_write_id", "content_write_id", PATCH_FIELD],
        ["GET", format_key(player, "mirror")],
        build_version_step(player, omits_key_version),
    ]
    if includes_content:
        steps += [["GET", format_key(player, "string")], *([name, hash_key] for name in CONTENT_HASH_COMMANDS)]
    return build_transaction(steps)


def create_uuid7(unix_time: float, generator: random.Random) -> str:
    random_bits = generator.getrandbits(12) << 64 | generator.getrandbits(62)
    return str(uuid.UUID(int=int(unix_time * 1000) << 80 | 7 << 76 | 2 << 62 | random_bits))


def parse_write_steps(attempt: Attempt, step_replies: list[Any]) -> None:
    attempt.position, _, attempt.mirror_position, _, version_reply = step_replies[-5:]
    attempt.key_version = parse_version_step(version_reply)


def parse_content(attempt: Attempt, step_replies: list[Any], expected_patch: str | None) -> None:
    """A correct patch field is left out of the digest, and a wrong or missing one changes it."""
    string_value, items, field_count, key_version = step_replies
    fields = dict(zip(items[::2], items[1::2], strict=True))
    hash_exists = key_version != 0
    if expected_patch is not None:
        if fields.pop(PATCH_FIELD, None) != expected_patch:
            fields[PATCH_FIELD] = "wrong"
        field_count, hash_exists = field_count - 1, bool(fields)
        attempt.patch_write_id = expected_patch[: len(expected_patch) // PATCH_REPEAT_COUNT]
    attempt.content_version = key_version
    attempt.content_digest = compute_digest(string_value, fields, field_count, hash_exists)


def parse_transaction(attempt: Attempt, reply: Any) -> None:
    try:
        parse_valid_transaction(attempt, reply)
    except (TypeError, ValueError, IndexError):
        attempt.outcome, attempt.position = f"BADREPLY {str(reply)[:200]}", None


def parse_valid_transaction(attempt: Attempt, reply: Any) -> None:
    if isinstance(reply, ErrorReply):
        attempt.outcome = reply.message
    elif reply[0] == 0:
        attempt.outcome = "REJECTED"
    elif attempt.kind == "read":
        state, mirror_position, version_reply, *content_replies = reply[1]
        attempt.key_version = parse_version_step(version_reply)
        position, attempt.last_write_id, content_write_id, patch = state
        attempt.position, attempt.mirror_position = int(position or 0), int(mirror_position or 0)
        if content_replies:
            attempt.content_write_id = content_write_id
            parse_content(attempt, content_replies, patch)
    else:
        parse_write_steps(attempt, reply[1])


class RecordingClient:
    def __init__(
        self, routers: list[Router], settings: RunSettings, generator: random.Random, history_file: TextIO
    ) -> None:
        self.routers = routers
        self.settings = settings
        self.generator = generator
        self.history_file = history_file
        self.time_origin = time.monotonic()

    def get_time(self) -> float:
        return round(time.monotonic() - self.time_origin, 6)

    def select_router(self) -> Router:
        return self.generator.choice(self.routers)

    def create_session(self, name: str) -> Session:
        is_multiplexed = self.generator.random() < 0.5
        is_legacy = is_multiplexed and (not self.settings.has_trades or self.generator.random() < 0.25)
        return Session(name, is_multiplexed, is_legacy)

    def begin_attempt(self, kind: Kind, player: str, router: Router, session: Session | None = None) -> Attempt:
        attempt = Attempt(kind, player, self.get_time(), router=router.address)
        if session:
            attempt.session, attempt.step = session.name, session.step
            attempt.is_multiplexed, attempt.is_legacy = session.is_multiplexed, session.is_legacy
        return attempt

    def begin_write(self, write: Write, router: Router, session: Session | None = None) -> Attempt:
        attempt = self.begin_attempt(write.kind, write.player, router, session)
        attempt.write_id, attempt.request_id = write.write_id, write.request_id
        attempt.required_position, attempt.is_large = write.required_position, write.is_large
        attempt.is_final, attempt.is_cancellable = write.is_final, write.is_cancellable
        return attempt

    def record_attempt(self, attempt: Attempt) -> None:
        attempt.end_time = self.get_time()
        self.history_file.write(attempt.format_json() + "\n")

    def record_interval(self, interval: Attempt) -> None:
        """The times of `interval` are those of time.monotonic()."""
        start_time, end_time = interval.start_time - self.time_origin, interval.end_time - self.time_origin
        self.history_file.write(replace(interval, start_time=start_time, end_time=end_time).format_json() + "\n")

    async def execute_command(self, router: Router, command: Command, session: Session | None = None) -> Any:
        """With a session, `command` starts with the SESSION options, and the session's token is updated."""
        (reply,) = await router.execute_pipeline([["SESSION", session.token, *command] if session else command])
        if session and not isinstance(reply, ErrorReply):
            session.token, reply = reply
        elif session and reply.token:
            session.token = reply.token
        return reply

    def find_path(self, player: str, is_legacy: bool) -> tuple[int, ...]:
        root_id, *child_ids = self.settings.list_shard_ids(player)
        return (
            root_id,
            *(child_id for child_id in child_ids if not is_legacy and child_id in self.routers[0].child_ids),
        )

    async def execute_call(
        self, attempt: Attempt, router: Router, players: list[str], command: Command, session: Session, is_fresh: bool
    ) -> Any:
        entries, fold_count = session.entries, session.entries.fold_count
        path, *participant_paths = (self.find_path(player, session.is_legacy) for player in players)
        entry = entries.get_entry(path)
        call = Call(
            entry, is_fresh or (entry != NO_SEQUENCE and path not in entries.entries), attempt.request_id, command
        )
        for participant_path in participant_paths:
            if (participant_entry := entries.get_entry(participant_path)) != NO_SEQUENCE:
                call.participant_entries[participant_path[-1]] = participant_entry
        attempt.has_open_ended_entry = is_open_ended(entry)
        attempt.has_child_entry = len(path) > 1 and not call.is_fresh and 0 <= entry == get_sequence(entry)
        encoded_entry, reply = await router.execute_call(call, session.is_legacy)
        path = self.find_path(players[0], session.is_legacy)
        may_show_transaction = encoded_entry < NO_SEQUENCE
        new_entry = -3 - encoded_entry if may_show_transaction else encoded_entry
        if new_entry != NO_SEQUENCE:
            entries.raise_entry(path, new_entry, entry, fold_count)
        elif reply.message.startswith(COMMAND_ERROR_PREFIXES) if isinstance(reply, ErrorReply) else attempt.request_id:
            entries.fold_entry(path)
        if may_show_transaction:
            for shard_id, sequence in call.participants:
                if shard_id != NO_SHARD:
                    entries.add_participant(
                        list_path(shard_id), get_sequence(sequence), call.participant_entries.get(shard_id)
                    )
            entries.fold_other_entries(path, is_fold_exact=NO_SHARD in dict(call.participants))
        return reply

    async def execute_request(
        self,
        attempt: Attempt,
        router: Router,
        players: list[str],
        command: Command,
        session: Session | None,
        is_fresh: bool = False,
    ) -> Any:
        """Sends `command` plain, in SESSION or in CALL, and stores an error in `attempt`. `players` are its hash tags."""
        if session and session.is_multiplexed:
            reply = await self.execute_call(attempt, router, players, command, session, is_fresh)
        else:
            options = ["REQID", attempt.request_id] if attempt.request_id else ["FRESH"] if is_fresh else []
            reply = await self.execute_command(router, [*options, *command] if session else command, session)
        if isinstance(reply, ErrorReply):
            attempt.outcome = reply.message
        return reply

    async def execute_transaction(
        self, attempt: Attempt, router: Router, command: Command, session: Session | None, is_fresh: bool = False
    ) -> None:
        parse_transaction(
            attempt, await self.execute_request(attempt, router, [attempt.player], command, session, is_fresh)
        )

    async def send_write(self, write: Write, session: Session | None) -> Attempt:
        router = self.select_router()
        attempt = self.begin_write(write, router, session)
        await self.execute_transaction(attempt, router, build_transaction(write.build_steps(attempt)), session)
        if write.request_id_time is not None:
            attempt.request_id_age = round(time.time() - write.request_id_time, 3)
        self.record_attempt(attempt)
        return attempt

    async def send_read(
        self, player: str, session: Session | None, is_fresh: bool = False, includes_content: bool = False
    ) -> Attempt:
        router = self.select_router()
        attempt = self.begin_attempt("read", player, router, session)
        attempt.is_token_read = session is not None and not is_fresh
        await self.execute_transaction(attempt, router, build_read(player, includes_content), session, is_fresh)
        self.record_attempt(attempt)
        return attempt

    async def send_pipeline(
        self, pipeline: str, router: Router, attempts: list[Attempt], commands: list[Command]
    ) -> None:
        for index, reply in enumerate(await router.execute_pipeline(commands)):
            attempt = attempts[index]
            attempt.pipeline, attempt.pipeline_index = pipeline, index
            parse_transaction(attempt, reply[1] if attempt.is_token_read and isinstance(reply, list) else reply)
            self.record_attempt(attempt)

    async def send_session_pipeline(
        self, pipeline: str, writes: list[Write], sent_write_ids: set[str], session: Session
    ) -> None:
        """The session continues with the token of one reply. Only the first send of each write has a pipeline order."""
        router = self.select_router()
        attempts = [self.begin_write(write, router) for write in writes]
        commands: list[Command] = [
            ["SESSION", session.token, "REQID", write.request_id, *build_transaction(write.build_steps(attempt))]
            for write, attempt in zip(writes, attempts, strict=True)
        ]
        token_index = self.generator.randrange(len(writes))
        for index, reply in enumerate(await router.execute_pipeline(commands)):
            attempt = attempts[index]
            if attempt.write_id not in sent_write_ids:
                sent_write_ids.add(attempt.write_id)
                attempt.pipeline, attempt.pipeline_index = pipeline, index
            if index == token_index and isinstance(reply, list):
                attempt.session, attempt.step, session.token = session.name, session.step, reply[0]
            parse_transaction(attempt, reply[1] if isinstance(reply, list) else reply)
            self.record_attempt(attempt)

    async def send_multi_key_read(self, players: list[str], session: Session | None) -> None:
        router = self.select_router()
        attempts = [self.begin_attempt("read", player, router, session) for player in players]
        reply = await self.execute_command(router, ["MGET", *(format_key(name, "mirror") for name in players)], session)
        for index, attempt in enumerate(attempts):
            attempt.is_token_read = session is not None
            if isinstance(reply, ErrorReply):
                attempt.outcome = reply.message
            else:
                attempt.position = int(reply[index] or 0)
            self.record_attempt(attempt)

    async def send_scan(self, kind: Kind, player: str, page_size: int) -> Attempt:
        """Sends each page through a random router. A failed page is repeated up to 10 times with the same cursor."""
        attempt = self.begin_attempt(kind, player, self.select_router())
        cursor, failure_count = "0", 0
        while failure_count < 10:
            command: Command = ["HSCAN", format_key(player, "ledger"), cursor, "COUNT", page_size]
            if kind == "key_scan":
                command = ["SCAN", cursor, "MATCH", "*:state", "COUNT", page_size]
            reply = await self.execute_command(self.select_router(), command)
            if isinstance(reply, ErrorReply):
                attempt.outcome = reply.message
                failure_count += 1
                continue
            attempt.outcome = "OK"
            cursor, items = reply
            if kind == "key_scan":
                attempt.entries.update((key[1 : key.index("}")], 1) for key in items)
            else:
                attempt.entries.update(zip(items[::2], map(int, items[1::2]), strict=True))
            if cursor == "0":
                break
        self.record_attempt(attempt)
        return attempt
