"""The tests of measure.py: each is a bench scenario with its options and its cluster."""

from dataclasses import dataclass, field

PLAYER_BYTES = 300_000
MEBIBYTE = 1 << 20
MOVE_SUMMARY = {
    "slowest_ms": "slowest write of all moves (ms)",
    "p99_ms": "write p99 of all moves (ms)",
    "source_control_ms": "without moves: hot: writes max (ms)",
    "control_ms": "slowest write of all control windows (ms)",
    "move_s": "longest move (s)",
    "failed_moves": "failed moves",
    "cpu_us": "without moves: CPU per operation (us)",
    "read_bytes": "without moves: bytes read per operation",
    "load_mb_s": "bulk load (MB/s)",
}


@dataclass(frozen=True)
class Test:
    """has_memory_limit applies --node-memory-mib and the page cache limit; otherwise `cluster up` sizes the nodes.

    has_one_storage_core confines the warm storage nodes to one core, so that the others can offer an overload.
    summary maps the short names of the last output line to figures. node_memory_mib replaces the default of
    --node-memory-mib, and page_cache_mib the limit of a third of that.
    """

    group_count: int
    has_memory_limit: bool
    bench_arguments: str
    cluster_arguments: str = ""
    has_one_storage_core: bool = False
    summary: dict[str, str] = field(default_factory=dict)
    node_memory_mib: int = 0
    page_cache_mib: int = 0


def list_tests(node_memory_mib: int, is_quick: bool) -> dict[str, Test]:
    full_count = 8 * node_memory_mib * MEBIBYTE // PLAYER_BYTES
    # A quick test keeps the active players and the limits, so its logins are still cold.
    player_count = full_count // 5 if is_quick else full_count
    active = f"--active-players {full_count // 20}"
    players = f"--players {player_count} {active}"
    real_shard = f"--player-size {PLAYER_BYTES}B --shard-size {player_count * PLAYER_BYTES}B {active}"
    saturation = "--players 200000 --concurrency 4096 --warm-up 15s --duration 15s"
    resending = "--resend-after 100ms,500ms"
    overload = "--operation-timeout 1s --max-in-flight 1000000 --threads 6 --warm-up 5s"
    large_writes = f"hot-shard {resending} --value-size 4KB --warm-up 12s --duration 2s --move-count 1"
    saves = "--player-size 300KB --shard-size 1GB --active-players 1500 --players 200 --save-share 1 --trade-share 0"
    # The players that fill the record cache, uncompressed; StorageProcessSettings computes its size.
    cached_count = int(max(48, node_memory_mib * 0.794 - 688) * MEBIBYTE / (1.1 * PLAYER_BYTES))
    cold_count = full_count // 3 if is_quick else full_count
    return {
        "rows": Test(1, True, f"real-players {players} --duration {10 if is_quick else 180}s"),
        "moves": Test(2, True, f"hot-shard {real_shard} --warm-up 15s --move-count {1 if is_quick else 3}"),
        "failover": Test(2, True, f"failover --player-size {PLAYER_BYTES}B {players} --trial-count 2"),
        "active-set": Test(1, True, f"active-set --players {cold_count} --active-players {cached_count} --cold-start"),
        "cold-shard": Test(2, True, f"cold-shard --shard-size {cold_count * PLAYER_BYTES}B --zipf 0.8 {resending}"),
        "mass-deletion": Test(1, True, f"mass-deletion --players {player_count}"),
        "login-burst": Test(1, True, f"login-burst {players}"),
        "overload": Test(1, False, f"overload {resending} {overload}", "--routers 2", has_one_storage_core=True),
        "scan-flood": Test(1, True, f"scan-flood {players}"),
        "batch-job": Test(1, True, f"batch-job {players}"),
        "trades": Test(2, False, "trades --moves"),
        "hash-churn": Test(1, False, "hash-churn"),
        "key-listing": Test(1, False, "key-listing"),
        "small-moves": Test(2, False, f"hot-shard --warm-up 8s --move-count {30 if is_quick else 200}"),
        "small-moves-2gb": Test(2, False, "hot-shard --warm-up 8s --shard-size 2GB --move-count 3"),
        "save-moves": Test(2, True, f"{large_writes} {saves}"),
        "large-write-moves": Test(2, True, f"{large_writes} --shard-size 600MB --profile-size 12KB --zipf 0.6"),
        "small-moves-lag": Test(2, False, "hot-shard --lag 5s --move-count 5", "--enable-fault-injection"),
        "small-purchases": Test(1, False, f"game --write-share 1 {saturation}"),
        "small-game": Test(3, False, f"game --moves {saturation}", "--routers 2"),
        "small-steady": Test(1, False, "game --players 200000 --rate 6400 --warm-up 30s --duration 20s"),
        "small-peak": Test(3, False, "game --moves --players 200000 --rate 410000 --warm-up 30s", "--routers 2"),
    } | list_shape_tests(is_quick)


def list_shape_tests(is_quick: bool) -> dict[str, Test]:
    """Returns the tests with other players than bench's default ones. Quick ones fit four cores.

    Most use the plain driver, which is the same on every release and does not protect the servers.
    """
    write_rate, warm_up_seconds, megabytes = (1000, 12, 200) if is_quick else (8000, 12, 1000)
    page_cache_mib = 64 if is_quick else 128
    node_memory_mib = 768 if is_quick else 1024
    timing = f"--warm-up {warm_up_seconds}s --duration 4s --permanent-id-share 0.1 --driver plain"
    moves = f"{timing} --move-count {1 if is_quick else 2} --after-switch 2s --move-timeout 40s --players 200"
    hot_load = f"--rate {write_rate} --read-rate {write_rate // 2} --background-rate {write_rate // 4}"
    hot_load += f" --login-rate {write_rate // 250}"
    uncached = "--active-players 1000000 --cold-start --zipf 0.2 --trade-share 0.3"
    cold_move = f"hot-shard {moves} {hot_load} {uncached} --shard-size {megabytes}MB"
    cached_move = f"hot-shard {moves} {hot_load} --active-players 1000000 --zipf 0.2"
    binary = "--player-size 100KB --item-size 64B,400B"
    small = "--player-size 3KB --item-size 24B,100B --value-size 100B --trade-share 0.3"
    large_writes = f"{cached_move} --player-size 64KB --shard-size {megabytes // 5}MB"
    game = f"{binary} --players {megabytes * 5} --rate {write_rate * 4 // 5} {timing}"
    small_game = f"game --players 50000 --warm-up {2 * warm_up_seconds}s --duration 6s"
    saturation = f"--concurrency {512 if is_quick else 4096}"

    def create_cold_test(group_count: int, arguments: str, summary: dict[str, str]) -> Test:
        return Test(
            group_count,
            True,
            arguments,
            summary=summary,
            node_memory_mib=node_memory_mib,
            page_cache_mib=page_cache_mib,
        )

    def create_cost_test(arguments: str) -> Test:
        summary = {"cpu_us": "load: CPU per operation (us)", "operations_s": "load: operations/s"}
        summary |= {f"{kind}_p99_ms": f"load: game: {kind}s p99 (ms)" for kind in ("read", "write")}
        return Test(1, False, f"{small_game} {arguments}", summary=summary)

    burst_summary = {
        "save_p99_ms": "burst: saves: writes p99 (ms)",
        "later_save_p99_ms": "after: saves: writes p99 (ms)",
    } | {
        f"{phase}_{kind}_p99_ms": f"{phase}: game: {kind}s p99 (ms)"
        for kind in ("read", "write")
        for phase in ("before", "burst", "after")
    }
    job_summary = {
        "read_p99_ms": "both: game: reads p99 (ms)",
        "write_p99_ms": "both: game: writes p99 (ms)",
        "alone_read_p99_ms": "game alone: game: reads p99 (ms)",
        "job_players_s": "job alone (players/s)",
        "job_share": "the job's rate beside the game (% of its rate alone)",
    }
    overload_summary = {
        "goodput_percent": "lowest goodput in the burst (% of capacity)",
        "capacity": "capacity (operations/s)",
        "later_write_p99_ms": "after: offered: writes p99 (ms)",
        "later_errors": "failed operations from 2 s after the burst",
    }
    pause_summary = {
        "read_gap_ms": "longest gap between reads (ms)",
        "write_gap_ms": "longest gap between writes (ms)",
        "read_p50_ms": "with a paused primary: hot: reads p50 (ms)",
        "read_p99_ms": "with a paused primary: hot: reads p99 (ms)",
    }
    cost_summary = {
        "cpu_us": "load: CPU per operation (us)",
        "read_bytes": "load: bytes read per operation",
        "read_p99_ms": "load: game: reads p99 (ms)",
        "write_p99_ms": "load: game: writes p99 (ms)",
        "login_p50_ms": "load: game: logins p50 (ms)",
        "table_mb": "load: tables (MB)",
        "load_mb_s": "bulk load (MB/s)",
    }
    overload = f"{uncached} --write-share 0.67 --resend-after 100ms,500ms --operation-timeout 3s --threads 2"
    return {
        "cold-move": create_cold_test(2, f"{cold_move} {binary}", MOVE_SUMMARY),
        "cold-move-tiny-fields": create_cold_test(
            2, f"{cold_move} --player-size 150KB --item-size 24B,100B", MOVE_SUMMARY
        ),
        "cold-move-large-fields": create_cold_test(
            2, f"{cold_move} --player-size 200KB --item-size 200B,8KB", MOVE_SUMMARY
        ),
        "cold-move-json": create_cold_test(2, f"{cold_move} --player-size 300KB", MOVE_SUMMARY),
        "active-move": Test(
            2,
            False,
            f"hot-shard {moves} {hot_load} --player-size 300KB --shard-size {megabytes}MB",
            summary=MOVE_SUMMARY,
        ),
        "cached-move": Test(2, False, f"{cached_move} {small} --shard-size 60MB", summary=MOVE_SUMMARY),
        "2kb-move": Test(2, False, f"{large_writes} --item-size 2KB", summary=MOVE_SUMMARY),
        "4kb-move": Test(2, False, f"{large_writes} --item-size 4KB", summary=MOVE_SUMMARY),
        "paused-move": Test(
            2,
            False,
            f"paused-move {moves} {hot_load} {small} --active-players 1000000 --zipf 0.2 --shard-size 60MB"
            " --copy-rate 20MB",
            summary=pause_summary,
        ),
        "save-burst": Test(
            1,
            False,
            f"save-burst {game} --value-size 40KB,500KB --active-players 1000 --save-share 0"
            f" --save-rate {300 if is_quick else 800}",
            summary=burst_summary,
        ),
        "cold-batch-job": create_cold_test(1, f"batch-job {game}", job_summary),
        "cold-cost": create_cold_test(1, f"game {game} {uncached} --write-share 0.3", cost_summary),
        "cold-overload": create_cold_test(1, f"overload {game} {overload}", overload_summary),
        "cost-6400": create_cost_test("--rate 6400"),
        "cost-25600": create_cost_test("--rate 25600"),
        "cost-saturated": create_cost_test(saturation),
    }
