"""The load. It needs only router addresses, and knows nothing about faults."""

import asyncio
import itertools
import json
import random
import re
import ssl
import time
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import asdict, dataclass, replace
from pathlib import Path

from .client import (
    RecordingClient,
    Session,
    Write,
    build_read,
    build_transaction,
    create_uuid7,
    parse_write_steps,
)
from .content import (
    COLD_CONTENT,
    format_key,
    select_large_content,
    select_small_content,
)
from .erasure import ErasureWorkload
from .history import POOL_NAME, POOL_PREFIX, RETRYABLE_STATUSES, Attempt, RunSettings
from .inventory import InventoryWorker
from .leases import LeaseWorkload
from .pipelines import send_delayed_writes, send_tag_reads, send_tag_writes
from .request_ids import send_request_id_command
from .resp import CONNECTION_ERRORS, Command, ErrorReply, Router, describe_disconnection
from .trades import TradeWorkload

PLAYER_COUNT = 600
HOT_PLAYER_COUNT = 8
# Two hot players and two others have large content.
LARGE_PLAYER_RANGE = slice(HOT_PLAYER_COUNT - 2, HOT_PLAYER_COUNT + 2)
WORKER_COUNT = 48
COLD_WORKER_COUNT = 4
TRADER_COUNT = 12
INVENTORY_WORKER_COUNT = 3
ORDERED_WORKER_COUNT = 24
FINAL_WRITE_TIMEOUT_SECONDS = 20
FINAL_READ_TIMEOUT_SECONDS = 180


@dataclass
class LoadSettings:
    router_addresses: list[str]
    password: str | None
    tls_ca_path: Path | None
    seed: int
    duration_seconds: float
    operations_per_second: float
    retention_seconds: float
    fault_free_seconds: float
    large_worker_count: int
    cold_player_count: int
    # While a server's clock is behind, its shard may accept an old request ID.
    has_wrong_clocks: bool = False
    has_ordered_wait: bool = True
    # False if the run starts below format level 4.
    has_trades: bool = True
    # Takes a router's address, and returns True while that router runs release 0.3.0.
    is_earlier_router: Callable[[str], bool] = lambda _: False
    # Returns False while the cluster runs release 0.1.0, which orders a pipeline only for each key.
    has_hash_tag_order: Callable[[], bool] = lambda: True


class Workload:
    def __init__(self, client: RecordingClient, settings: LoadSettings) -> None:
        self.client = client
        self.settings = settings
        self.generator = client.generator
        # The prefix keeps the keys of several runs on one cluster apart.
        prefix = f"{time.time_ns() // 10**9:x}-{settings.seed}"
        self.players = [f"{prefix}-{index}" for index in range(PLAYER_COUNT)]
        if client.settings.pool_shard_count:
            self.players[::2] = [POOL_PREFIX + player for player in self.players[::2]]
        self.cold_players = [f"{prefix}-cold-{index}" for index in range(settings.cold_player_count)]
        self.large_players = self.players[LARGE_PLAYER_RANGE]
        self.inventory_workers = [
            InventoryWorker(client, f"{prefix}-inventory-{index}") for index in range(INVENTORY_WORKER_COUNT)
        ]
        self.trade_workloads = (
            [TradeWorkload(client, self.players[-TRADER_COUNT:], settings.is_earlier_router)]
            if settings.has_trades
            else []
        )
        self.erasure_workloads = [ErasureWorkload(client, prefix)] if settings.has_trades else []
        self.lease_workloads = (
            [LeaseWorkload(client, prefix)] if settings.has_trades and not settings.has_wrong_clocks else []
        )
        self.identifiers = itertools.count()
        self.idle_sessions: deque[tuple[Session, list[str]]] = deque()
        self.recent_writes: deque[Write] = deque(maxlen=200)
        self.all_writes: list[Write] = []
        self.completed_writes: list[Write] = []

    def select_player(self) -> str:
        return self.players[self.generator.randrange(self.generator.choice([HOT_PLAYER_COUNT, PLAYER_COUNT]))]

    def create_session(self) -> Session:
        return self.client.create_session(f"s{next(self.identifiers)}")

    def create_write(self, player: str, has_request_id: bool = False) -> Write:
        write = Write(player, f"w{next(self.identifiers)}", patches_content=self.generator.random() < 0.4)
        if player not in self.large_players and self.generator.random() < 0.2:
            write.content = select_small_content(self.generator)
        if has_request_id and self.generator.random() < 0.3:
            write.request_id = f"receipt-{write.write_id}"
        elif has_request_id:
            write.request_id_time = time.time()
            write.request_id = create_uuid7(write.request_id_time, self.generator)
        return write

    async def send_read(self, player: str, session: Session | None, is_fresh: bool = False) -> Attempt:
        includes_content = player not in self.large_players and self.generator.random() < 0.3
        return await self.client.send_read(player, session, is_fresh, includes_content)

    async def write_with_retries(self, write: Write, session: Session) -> None:
        """Abandons some writes, so that the final ledger shows whether a TRYAGAIN was applied."""
        is_duplicated = self.generator.random() < 0.7
        if is_duplicated:
            self.recent_writes.append(write)
            self.all_writes.append(write)
        for _ in range(6 if is_duplicated else 1):
            status = (await self.client.send_write(write, session)).get_status()
            if status not in RETRYABLE_STATUSES:
                self.completed_writes.append(write)
                return
            await asyncio.sleep(self.generator.uniform(0, 0.05))

    async def run_session_write(self, session: Session, player: str) -> None:
        await self.write_with_retries(self.create_write(player, has_request_id=True), session)
        session.finish_step()
        await self.send_read(player, session)

    async def run_guarded_write(self, session: Session, player: str) -> None:
        read = await self.send_read(player, session)
        if read.position is None or read.key_version is None:
            return
        session.finish_step()
        write = self.create_write(player, has_request_id=True)
        state_key = format_key(player, "state")
        match self.generator.randrange(3):
            case 0:
                write.guard_steps = [["REQUIREVERSION", state_key, read.key_version]]
                write.required_position = read.position
            case 1:
                # Fails now but holds later, so a late duplicate must get the stored failure.
                write.guard_steps = [["REQUIRE", state_key, "position", "GE", read.position + 2]]
            case _:
                # last_write_id is not an integer, so this step aborts the transaction.
                write.trailing_steps = [["HINCRBY", state_key, "last_write_id", 1]]
        await self.write_with_retries(write, session)

    async def run_duplicate(self, session: Session, _: str) -> None:
        if self.all_writes:
            write = self.generator.choice(self.recent_writes if self.generator.random() < 0.5 else self.all_writes)
            await self.client.send_write(write, session)
            session.finish_step()
            await self.send_read(write.player, session)

    async def run_invalid_request_id(self, session: Session, player: str) -> None:
        if self.completed_writes and self.generator.random() < 0.7:
            original = self.generator.choice(self.completed_writes)
            write = replace(original, write_id=f"w{next(self.identifiers)}", kind="conflicting_write")
        else:
            unix_time = time.time() - 10 * self.settings.retention_seconds - 3600
            request_id = create_uuid7(unix_time, self.generator)
            write = Write(player, f"w{next(self.identifiers)}", request_id, unix_time)
            if self.settings.has_wrong_clocks:
                await self.write_with_retries(write, session)
                return
            write.kind = "expired_write"
        await self.client.send_write(write, session)

    async def run_cancelled_write(self, session: Session, player: str) -> None:
        """Races a write with its cancellation, and then repeats both."""
        write = replace(self.create_write(player, has_request_id=True), is_cancellable=True)

        async def cancel_write() -> None:
            await asyncio.sleep(self.generator.choice([0, 0, 0.002, 0.02]))
            await send_request_id_command(self.client, "cancellation", write, None)

        await asyncio.gather(cancel_write(), self.client.send_write(write, session))
        session.finish_step()
        self.all_writes.append(write)
        await self.client.send_write(write, session)
        await cancel_write()

    async def run_reply_query(self, session: Session, _: str) -> None:
        if self.completed_writes:
            write = self.generator.choice(self.completed_writes[-self.generator.choice([200, 0]) :])
            await send_request_id_command(self.client, "reply_query", write, session)

    async def run_parallel_requests(self, session: Session, player: str) -> None:
        """Sends two copies of one write and two other requests in parallel, and merges any tokens."""
        branches = [session if session.is_multiplexed else replace(session) for _ in range(4)]
        write = self.create_write(player, has_request_id=True)
        other_player = self.select_player()
        await asyncio.gather(
            self.client.send_write(write, branches[0]),
            self.client.send_write(write, branches[1]),
            self.client.send_write(self.create_write(other_player, has_request_id=True), branches[2]),
            self.client.send_read(self.select_player(), branches[3]),
        )
        if not session.is_multiplexed:
            await self.merge_tokens(session, branches)
        session.finish_step()
        await self.send_read(self.generator.choice([player, other_player]), session)

    async def merge_tokens(self, session: Session, branches: list[Session]) -> None:
        router = self.client.select_router()
        attempt = self.client.begin_attempt("merge", "", router)
        reply = await self.client.execute_command(router, ["TOKENMERGE", *(branch.token for branch in branches)])
        if isinstance(reply, ErrorReply):
            attempt.outcome, reply = reply.message, "NEW"
        self.client.record_attempt(attempt)
        session.token = reply

    async def run_token_read(self, session: Session, player: str) -> None:
        await self.send_read(player, session)

    async def run_fresh_read(self, session: Session, player: str) -> None:
        await self.send_read(player, self.generator.choice([session, None]), is_fresh=True)

    async def run_multi_key_read(self, session: Session, player: str) -> None:
        players = [player, *self.generator.sample(self.players, 5)]
        # A CALL cannot span shards.
        has_token = not session.is_multiplexed and self.generator.random() < 0.67
        await self.client.send_multi_key_read(players, session if has_token else None)

    async def run_plain_write(self, _: Session, player: str) -> None:
        await self.client.send_write(self.create_write(player), None)

    async def run_pipeline(self, session: Session, player: str) -> None:
        """Alternates plain writes with reads on one connection. Some reads carry a token older than the writes."""
        router = self.client.select_router()
        pipeline = f"p{next(self.identifiers)}"
        attempts = []
        commands: list[Command] = []
        has_token = self.generator.random() < 0.5
        for _ in range(3):
            write = self.create_write(player)
            attempts += [self.client.begin_write(write, router), self.client.begin_attempt("read", player, router)]
            attempts[-1].is_token_read = has_token
            prefix = ["SESSION", session.token] if has_token else []
            commands += [build_transaction(write.build_steps(attempts[-2])), [*prefix, *build_read(player)]]
        await self.client.send_pipeline(pipeline, router, attempts, commands)

    async def run_batched_pipeline(self, _: Session, player: str) -> None:
        """Sends runs of plain writes and of reads, which a router batches. Some writes fail inside their batch."""
        router = self.client.select_router()
        pipeline = f"p{next(self.identifiers)}"
        attempts = []
        commands: list[Command] = []
        for is_write in (True, True, True, True, False, False, True, True, False):
            if is_write:
                write = replace(self.create_write(player), omits_key_version=True)
                state_key = format_key(player, "state")
                match self.generator.randrange(8):
                    case 0:
                        write.guard_steps = [["REQUIRE", state_key, "position", "LT", 0]]
                    case 1:
                        write.trailing_steps = [["HINCRBY", state_key, "last_write_id", 1]]
                attempts.append(self.client.begin_write(write, router))
                commands.append(build_transaction(write.build_steps(attempts[-1])))
            else:
                attempts.append(self.client.begin_attempt("read", player, router))
                commands.append(build_read(player, player not in self.large_players, omits_key_version=True))
        await self.client.send_pipeline(pipeline, router, attempts, commands)

    async def run_session_pipeline(self, session: Session, player: str) -> None:
        """Sends writes with one token, which a router batches. One may have been sent before, or occur twice."""
        if session.is_multiplexed:
            return
        writes = [replace(self.create_write(player, has_request_id=True), omits_key_version=True) for _ in range(4)]
        self.generator.choice(writes).trailing_steps = [["HINCRBY", format_key(player, "state"), "last_write_id", 1]]
        earlier_writes = self.generator.sample(writes, self.generator.choice([0, 0, 0, 1]))
        repeated_writes = self.generator.sample(writes, self.generator.choice([0, 0, 0, 1]))
        for write in earlier_writes:
            await self.client.send_write(write, session)
            session.finish_step()
        sent_write_ids = {write.write_id for write in earlier_writes}
        pipeline = f"p{next(self.identifiers)}"
        await self.client.send_session_pipeline(pipeline, writes + repeated_writes, sent_write_ids, session)
        self.recent_writes += writes
        session.finish_step()
        await self.send_read(player, session)

    async def run_tag_pipeline(self, _: Session, player: str) -> None:
        if self.settings.has_hash_tag_order():
            send_pipeline = self.generator.choice([send_tag_reads, send_tag_writes])
            await send_pipeline(self.client, f"p{next(self.identifiers)}", player)

    async def create_and_delete_key(self, key: str) -> bool:
        """Returns whether both commands were acknowledged."""
        creation = await self.client.execute_command(self.client.select_router(), ["SET", key, "1"])
        deletion = await self.client.execute_command(self.client.select_router(), ["DEL", key])
        return bool(creation == "OK" and deletion == 1)

    async def run_watched_write(self, _: Session, player: str) -> None:
        """Sometimes also watches an absent key, which is then created and deleted before EXEC."""
        router = self.client.select_router()
        write = self.create_write(player)
        attempt = self.client.begin_write(write, router)
        state_key = format_key(player, "state")
        absent_keys = [format_key(player, write.write_id)] if self.generator.random() < 0.3 else []
        # Every write changes the mirror too, so watching it protects a later read of another key with its hash tag.
        watches_mirror = self.settings.has_hash_tag_order() and self.generator.random() < 0.5
        watched_key = format_key(player, "mirror") if watches_mirror else state_key
        try:
            async with router.acquire_connection() as connection:
                commands = [["WATCH", watched_key, *absent_keys], ["HGET", state_key, "position"]]
                replies = await connection.execute_pipeline(commands)
                if any(isinstance(reply, ErrorReply) for reply in replies):
                    await connection.execute_pipeline([["UNWATCH"]])
                    return
                attempt.required_position = int(replies[1] or 0)
                if absent_keys and await self.create_and_delete_key(absent_keys[0]):
                    attempt.kind = "invalidated_write"
                reply = (await connection.execute_pipeline([["MULTI"], *write.build_steps(attempt), ["EXEC"]]))[-1]
        except CONNECTION_ERRORS as error:
            reply = describe_disconnection(error)
        if isinstance(reply, list):
            parse_write_steps(attempt, reply)
        else:
            attempt.outcome = "REJECTED" if reply is None else reply.message
        self.client.record_attempt(attempt)

    async def run_unauthenticated_write(self, _: Session, player: str) -> None:
        """Counts a write in the ledger without the password, with a wrong one, or without the router's TLS."""
        router = self.client.select_router()
        if not router.password:
            return
        write = Write(player, f"w{next(self.identifiers)}", kind="unauthenticated_write")
        attempt = self.client.begin_write(write, router)
        command: Command = ["HINCRBY", format_key(player, "ledger"), write.write_id, 1]
        pipelines: list[list[Command]] = [
            [command],
            [["AUTH", router.password[:-1]], command],
            [["HELLO", 3, "AUTH", "default", router.password + "x"], ["SESSION", "NEW", "REQID", "id", *command]],
            [["MULTIPLEX"], ["CALL", 1, -1, 0, "", *command]],
        ]
        omits_tls = router.tls_context is not None and self.generator.random() < 0.2
        commands = [["AUTH", router.password], command] if omits_tls else self.generator.choice(pipelines)
        try:
            connection = await router.open_unauthenticated_connection(uses_tls=not omits_tls)
            try:
                reply = (await connection.execute_pipeline(commands))[-1]
            finally:
                connection.abort_connection()
        # The answer to plain text can be a TLS alert, which is not RESP.
        except (*CONNECTION_ERRORS, ValueError) as error:
            reply = describe_disconnection(error)
        attempt.outcome = reply.message if isinstance(reply, ErrorReply) else "OK"
        self.client.record_attempt(attempt)

    async def run_large_worker(self) -> None:
        while self.client.get_time() < self.settings.duration_seconds:
            session, player = self.create_session(), self.generator.choice(self.large_players)
            write = self.create_write(player, has_request_id=True)
            write.content = select_large_content(self.generator, is_wide=self.large_players.index(player) % 2 == 0)
            # Without KEYVERSION, a primary can log the outcome of an earlier trial run.
            write.is_large, write.omits_key_version = True, self.generator.random() < 0.6
            await self.write_with_retries(write, session)
            for read_player in (player, self.generator.choice(self.large_players)):
                session.finish_step()
                await self.client.send_read(read_player, session, includes_content=True)
                await asyncio.sleep(self.generator.uniform(0, 2))

    async def run_cold_worker(self, players: list[str]) -> None:
        """Creates the content of `players`, and then reads and changes it after the caches have dropped it."""
        uncreated_players = players.copy()
        while players and self.client.get_time() < self.settings.duration_seconds:
            session = self.create_session()
            if uncreated_players:
                write = self.create_write(uncreated_players.pop(), has_request_id=True)
                write.content, write.omits_key_version = COLD_CONTENT, self.generator.random() < 0.6
                await self.write_with_retries(write, session)
                continue
            write = replace(self.create_write(self.generator.choice(players), has_request_id=True), content=None)
            await self.write_with_retries(write, session)
            for player in (write.player, self.generator.choice(players)):
                session.finish_step()
                await self.client.send_read(player, session, includes_content=True)
            await asyncio.sleep(0.02)

    async def run_worker(self) -> None:
        """Sessions rotate through a queue, so that each token is handed to other workers and routers."""
        weights: dict[Callable[[Session, str], Awaitable[None]], int] = {
            self.run_token_read: 25,
            self.run_session_write: 20,
            self.run_fresh_read: 15,
            self.run_duplicate: 10,
            self.run_guarded_write: 6,
            self.run_multi_key_read: 6,
            self.run_plain_write: 5,
            self.run_parallel_requests: 4,
            self.run_watched_write: 4,
            self.run_pipeline: 3,
            self.run_tag_pipeline: 3,
            self.run_invalid_request_id: 2,
            self.run_batched_pipeline: 2,
            self.run_session_pipeline: 3,
            self.run_unauthenticated_write: 1,
            self.run_cancelled_write: 3 if self.settings.has_trades else 0,
            self.run_reply_query: 3 if self.settings.has_trades else 0,
        }
        while self.client.get_time() < self.settings.duration_seconds:
            if self.idle_sessions and self.generator.random() > 0.005:
                session, used_players = self.idle_sessions.popleft()
            else:
                session, used_players = self.create_session(), []
            is_revisit = used_players and self.generator.random() < 0.4
            player = self.generator.choice(used_players) if is_revisit else self.select_player()
            used_players.append(player)
            await self.generator.choices(list(weights), list(weights.values()))[0](session, player)
            session.finish_step()
            if len(self.idle_sessions) < WORKER_COUNT:
                self.idle_sessions.append((session, used_players))
            await asyncio.sleep(self.generator.expovariate(self.settings.operations_per_second / WORKER_COUNT))

    async def run_ordered_worker(self) -> None:
        while self.client.settings.has_ordered_wait and self.client.get_time() < self.settings.duration_seconds:
            player = self.select_player()
            writes = [self.create_write(player) for _ in range(4)]
            await send_delayed_writes(self.client, f"p{next(self.identifiers)}", writes)
            await asyncio.sleep(0.1)

    async def run_scanner(self) -> None:
        while self.client.get_time() < self.settings.duration_seconds:
            await self.client.send_scan("key_scan", "", 25)
            for player in self.generator.sample(self.players[HOT_PLAYER_COUNT:], 20):
                await self.client.send_scan("ledger_scan", player, 10)
            await asyncio.sleep(1)

    async def run_load(self) -> None:
        await asyncio.gather(
            self.run_scanner(),
            *(trades.run_load(self.settings.duration_seconds) for trades in self.trade_workloads),
            *(leases.run_load(self.settings.duration_seconds) for leases in self.lease_workloads),
            *(accounts.run_load(self.settings.duration_seconds) for accounts in self.erasure_workloads),
            *(worker.run_load(self.settings.duration_seconds) for worker in self.inventory_workers),
            *(self.run_worker() for _ in range(WORKER_COUNT)),
            *(self.run_ordered_worker() for _ in range(ORDERED_WORKER_COUNT)),
            *(self.run_large_worker() for _ in range(self.settings.large_worker_count)),
            *(self.run_cold_worker(self.cold_players[index::COLD_WORKER_COUNT]) for index in range(COLD_WORKER_COUNT)),
        )

    async def write_to_each_shard(self) -> None:
        deadline = time.monotonic() + FINAL_WRITE_TIMEOUT_SECONDS
        for player in {self.client.settings.get_shard(player): player for player in self.players}.values():
            write = replace(self.create_write(player, has_request_id=True), is_final=True)
            session = replace(self.create_session(), name=write.write_id)
            while (await self.client.send_write(write, session)).outcome != "OK" and time.monotonic() < deadline:
                await asyncio.sleep(0.2)

    async def read_final_state(self) -> None:
        """Records each player's ledger between two equal reads, since a write with an unknown outcome can apply late."""
        for worker in self.inventory_workers:
            await worker.read_final_state()
        for trades in self.trade_workloads:
            await trades.read_final_state()
        deadline = time.monotonic() + FINAL_READ_TIMEOUT_SECONDS
        for player in self.players + self.cold_players:
            while time.monotonic() < deadline:
                first_read = await self.client.send_read(player, None)
                ledger = await self.client.send_scan("final_ledger", player, 1000)
                second_read = await self.client.send_read(player, None, includes_content=True)
                if first_read.outcome == ledger.outcome == "OK" and first_read.position == second_read.position:
                    break
                await asyncio.sleep(0.2)

    async def read_restored_state(self) -> None:
        deadline = time.monotonic() + FINAL_READ_TIMEOUT_SECONDS
        for player in self.players:
            while (
                await self.client.send_scan("restored_ledger", player, 1000)
            ).outcome != "OK" and time.monotonic() < deadline:
                await asyncio.sleep(0.2)
        for trades in self.trade_workloads:
            while (
                not await trades.send_read(trades.traders, None, kind="restored_wallets")
                and time.monotonic() < deadline
            ):
                await asyncio.sleep(0.2)


async def record_load(
    settings: LoadSettings,
    history_path: Path,
    wait_for_recovery: Callable[[], list[Attempt] | None],
    create_workload: Callable[[RecordingClient, LoadSettings], Workload] = Workload,
    restore_next_point: Callable[[], bool] = lambda: False,
) -> None:
    """Runs the load, records the fault intervals that wait_for_recovery returns, and reads the final and restored states."""
    tls_context = ssl.create_default_context(cafile=settings.tls_ca_path) if settings.tls_ca_path else None
    child_ids: set[int] = set()
    routers = [Router(address, settings.password, tls_context, child_ids) for address in settings.router_addresses]
    (info,) = await routers[0].execute_pipeline([["INFO"]])
    shard_count = re.search(r"shard_count:(\d+)", str(info))
    if not shard_count:
        raise RuntimeError(f"the INFO reply of router {routers[0].address} has no shard_count: {info}")
    run_settings = RunSettings(int(shard_count[1]), settings.retention_seconds, settings.fault_free_seconds)
    run_settings.has_ordered_wait, run_settings.has_trades = settings.has_ordered_wait, settings.has_trades
    if pool := re.search(rf"pools:.*\b{POOL_NAME}=(\d+)", str(info)):
        run_settings.pool_shard_count = int(pool[1])
        for router in routers:
            router.multiplex_options.append("POOLS")
    with history_path.open("w") as history_file:
        history_file.write(json.dumps(asdict(run_settings)) + "\n")
        client = RecordingClient(routers, run_settings, random.Random(settings.seed), history_file)
        workload = create_workload(client, settings)
        await workload.run_load()
        for interval in await asyncio.to_thread(wait_for_recovery) or []:
            client.record_interval(interval)
        await workload.write_to_each_shard()
        await workload.read_final_state()
        while await asyncio.to_thread(restore_next_point):
            await workload.read_restored_state()
