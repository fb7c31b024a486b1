"""Each scenario leaves the cluster in one state, with its storage nodes stopped. Shards 0 and 2 start in group 0."""

import asyncio
import shutil
import signal
from pathlib import Path

from .cluster import Cluster, wait_until
from .content import (
    HASH_TAGS,
    SIBLING_HASH_TAG,
    Content,
    create_text,
    encode_transaction,
)

START_MOVE = "move --shard 0 --to-group 1 --no-wait"
IDLE_FLUSH_SECONDS = 45
MIN_RESTART_SEQUENCE = 10**15


async def stop_after_move(cluster: Cluster, content: Content) -> None:
    cluster.run_command("move --shard 0 --to-group 1 --max-freeze 10s")
    cluster.run_command("move --shard 1 --to-group 0 --no-wait --copy-rate 1000")
    cluster.run_command("move abort 2")
    cluster.run_command("group switchover --group 1")
    await asyncio.sleep(IDLE_FLUSH_SECONDS)
    await content.write_to_all_shards("unflushed")
    for role in ("router", "storage", "coordinator"):
        await cluster.stop_nodes(role, signal_number=signal.SIGTERM)


async def kill_under_load(cluster: Cluster, content: Content) -> None:
    """One follower lags, and the other group loses its followers first."""
    groups = cluster.run_command("status")["groups"]
    cluster.run_command(f"fault lag --node {groups[0]['asyncFollower']} --receive-delay 500ms")
    content.start_load()
    await asyncio.sleep(2)
    await cluster.stop_nodes(groups[1]["syncFollower"], groups[1]["asyncFollower"])
    await asyncio.sleep(0.1)
    await cluster.stop_nodes("")


async def kill_while_copying(cluster: Cluster, content: Content) -> None:
    cluster.run_command(f"{START_MOVE} --max-freeze 10s --copy-rate 5000")
    content.start_load()
    await asyncio.sleep(0.3)
    await cluster.wait_for_phase("copying")
    await cluster.stop_nodes("")


def delay_commits(cluster: Cluster, group_id: int, delay: str) -> None:
    group = cluster.run_command("status")["groups"][group_id]
    for role in ("syncFollower", "asyncFollower"):
        cluster.run_command(f"fault lag --node {group[role]} --receive-delay {delay}")


async def kill_while_catching_up(cluster: Cluster, content: Content) -> None:
    """Commits exceed the freeze budget until a restart clears the delay."""
    delay_commits(cluster, 1, "600ms")
    delay_commits(cluster, 0, "600ms")
    content.start_load()
    await asyncio.sleep(2)
    cluster.run_command(f"{START_MOVE} --max-freeze 1s")
    await cluster.wait_for_phase("catching-up")
    await asyncio.sleep(2)
    await cluster.wait_for_phase("catching-up")
    await cluster.stop_nodes("")


async def wait_for_handoff_append(cluster: Cluster, content: Content) -> None:
    delay_commits(cluster, 0, "900ms")
    cluster.run_command(f"{START_MOVE} --max-freeze 30s")
    content.start_load()
    await cluster.wait_for_phase("switching")


async def kill_while_switching(cluster: Cluster, content: Content) -> None:
    await wait_for_handoff_append(cluster, content)
    await cluster.stop_nodes("")


async def kill_before_activation(cluster: Cluster, content: Content) -> None:
    await wait_for_handoff_append(cluster, content)
    await cluster.stop_nodes("storage-1")
    await cluster.wait_for_phase("switched")
    await asyncio.sleep(1.5)
    await cluster.stop_nodes("")


async def recover_from_last_member(cluster: Cluster) -> None:
    await cluster.stop_nodes("storage-0")
    for index in range(2):
        shutil.rmtree(cluster.directory / "data" / f"storage-0-{index}")
    for index in range(3):
        cluster.run_command(f"cluster start-node storage-0-{index}")
    await asyncio.sleep(5)
    cluster.run_command("group recover --group 0 --accept-data-loss")


async def kill_after_forced_recovery(cluster: Cluster, content: Content) -> None:
    await cluster.stop_nodes("storage-0-2")
    key = f"{HASH_TAGS[0]}:lost"
    lost_token, _ = await cluster.execute_command(["SESSION", "NEW", "REQID", "lost", "SET", key, "value"])
    await recover_from_last_member(cluster)
    await cluster.wait_until_healthy()
    # A forced recovery may refuse earlier tokens, but must keep these values.
    for check in content.checks:
        check["command"][1] = "NEW"
    content.token = lost_token
    await content.execute_checked(["GET", key], {"error": "BADTOKEN"})
    content.token = "NEW"
    await content.execute_checked(["GET", key], None)
    await content.write_to_all_shards("recovered")
    cluster.run_command("move --shard 0 --to-group 1 --max-freeze 10s")
    await cluster.stop_nodes("")


async def kill_after_lost_handoff(cluster: Cluster, _: Content) -> None:
    """The source is recovered from a member that missed the move, so the stopped target has the only copies."""
    await asyncio.sleep(1)
    delay_commits(cluster, 0, "900ms")
    await cluster.stop_nodes("storage-0-2")
    cluster.run_command(f"{START_MOVE} --max-freeze 30s")
    await cluster.wait_for_phase("switching")
    await cluster.stop_nodes("storage-1")
    await cluster.wait_for_phase("switched")
    await recover_from_last_member(cluster)
    await wait_until(lambda: cluster.run_command("status")["groups"][0]["healthy"])
    await asyncio.sleep(2)
    await cluster.stop_nodes("")


async def kill_with_pools(cluster: Cluster, content: Content) -> None:
    cluster.run_command("pool add us --shards 2")
    for pool in ("eu", "us"):
        for player in ("a", "b"):
            await content.write_values(f"{{@{pool}:{player}}}:")
    content.start_load()
    await asyncio.sleep(1)
    await cluster.stop_nodes("")


async def kill_after_restart(cluster: Cluster, content: Content) -> None:
    """Uses what format level 3 adds: a request record that the store splits, and a skip of sequences at a restart."""
    for hash_tag in HASH_TAGS:
        steps = encode_transaction(["INCR", f"{hash_tag}:logins"], ["GET", f"{hash_tag}:initial:chunked"])
        await content.execute_checked(["REQID", content.create_request_id(), *steps], [1, [1, create_text(400_000)]])
    await asyncio.sleep(IDLE_FLUSH_SECONDS)
    cluster.run_command("cluster down")
    cluster.run_command("cluster up --detach")
    await cluster.wait_until_healthy()
    await content.write_to_all_shards("restarted")
    key_version = await cluster.execute_command(["KEYVERSION", f"{HASH_TAGS[0]}:restarted:counter"])
    if key_version < MIN_RESTART_SEQUENCE:
        raise ValueError(f"key_version={key_version} shows no skipped sequences")
    content.start_load()
    await asyncio.sleep(1)
    await cluster.stop_nodes("")


async def kill_with_backup(cluster: Cluster, content: Content) -> None:
    """Uses what format level 4 adds. The archive has them in its checkpoints and in its segments, and trades are open."""
    await content.write_trades_and_deadlines("checkpointed")
    await content.write_values(f"{SIBLING_HASH_TAG}:checkpointed:")
    cluster.archive_directory.mkdir()
    cluster.run_command(f"backup start --to {cluster.archive_directory.as_uri()} --interval 2s --retention 18000d")
    await content.write_trades_and_deadlines("logged")
    cluster.run_command("split --shard 0")
    if (
        cluster.run_command(f"locate {HASH_TAGS[0][1:-1]}")["shard"]
        == cluster.run_command(f"locate {SIBLING_HASH_TAG[1:-1]}")["shard"]
    ):
        raise ValueError(f"the split left {SIBLING_HASH_TAG} and {HASH_TAGS[0]} in one shard")
    await content.write_trades_and_deadlines("split")
    await content.write_to_all_shards("split")
    content.archived_check_count = len(content.checks)
    await asyncio.sleep(10)
    delay_commits(cluster, 0, "300ms")
    content.start_load()
    content.start_trades()
    await asyncio.sleep(3)
    await cluster.stop_nodes("")


async def kill_while_converting(cluster: Cluster, content: Content, launcher: Path) -> None:
    """`cluster` runs format 1, and is upgraded to `launcher`. The large hashes make each conversion take many steps."""
    pairs = [text for index in range(40) for text in (f"field-{index}", create_text(10_000 + index))]
    for key in [f"{hash_tag}:large-{index}" for hash_tag in HASH_TAGS for index in range(30)]:
        await cluster.execute_command(["SESSION", "NEW", "REQID", key, "HSET", key, "name", key, *pairs])
        await content.execute_checked(["FRESH", "HMGET", key, "name", pairs[-2]], [key, pairs[-1]])
        await content.execute_checked(["HLEN", key], 41)
    cluster.run_command("cluster down")
    cluster.launcher = launcher

    def is_second_shard_converting() -> bool:
        logs = [path.read_text() for path in (cluster.directory / "logs").glob("storage-*.log")]
        return any(log.count("Converting the rows") == 2 and log.count("Converted the last rows") == 1 for log in logs)

    start = await asyncio.create_subprocess_exec(launcher, "cluster", "up", "--detach", "--dir", cluster.directory)
    await wait_until(is_second_shard_converting)
    await asyncio.sleep(0.1)
    await cluster.stop_nodes("")
    if start.returncode is None:
        start.kill()
    await start.wait()
    if not is_second_shard_converting():
        raise ValueError("every conversion ended before the nodes were killed")


SCENARIOS = {
    "stopped": stop_after_move,
    "killed-under-load": kill_under_load,
    "move-copying": kill_while_copying,
    "move-catching-up": kill_while_catching_up,
    "move-switching": kill_while_switching,
    "move-switched": kill_before_activation,
    "recovered": kill_after_forced_recovery,
    "handoff-lost": kill_after_lost_handoff,
    "pools": kill_with_pools,
    "restarted": kill_after_restart,
    "archived": kill_with_backup,
    "level-3": kill_after_restart,
    "level-4": kill_with_backup,
}
