"""Pipelines whose consecutive commands share a hash tag but no key."""

from .client import RecordingClient
from .content import format_key
from .resp import Command, ErrorReply

# A primary executes a write of more than 32 KiB on a worker thread, where a smaller one could overtake it.
VALUE_SIZES = (1, 1, 1, 40_000)


async def send_tag_reads(client: RecordingClient, pipeline: str, player: str) -> None:
    """Reads the player's counter from its two keys in turn."""
    router = client.select_router()
    reads: list[Command] = [["GET", format_key(player, "mirror")], ["HGET", format_key(player, "state"), "position"]]
    commands = client.generator.sample(reads, 2) * 2
    attempts = [client.begin_attempt("read", player, router) for _ in commands]
    for index, (attempt, reply) in enumerate(zip(attempts, await router.execute_pipeline(commands), strict=True)):
        attempt.pipeline, attempt.pipeline_index = pipeline, index
        if isinstance(reply, ErrorReply):
            attempt.outcome = reply.message
        else:
            attempt.position = int(reply or 0)
        client.record_attempt(attempt)


async def send_tag_writes(client: RecordingClient, pipeline: str, player: str) -> None:
    """Creates new keys, and reads their versions in reverse order. The versions show the order of the writes."""
    router = client.select_router()
    attempt = client.begin_attempt("tag_pipeline", "", router)
    keys = [format_key(player, f"{pipeline}-{index}") for index in range(4)]
    writes: list[Command] = [["SET", key, "x" * client.generator.choice(VALUE_SIZES)] for key in keys]
    replies = await router.execute_pipeline([*writes, *(["KEYVERSION", key] for key in reversed(keys))])
    for write_reply, version_reply in zip(replies[: len(keys)], reversed(replies[len(keys) :]), strict=True):
        if write_reply == "OK" and isinstance(version_reply, int):
            attempt.key_versions.append(version_reply)
    attempt.outcome = next((reply.message for reply in replies if isinstance(reply, ErrorReply)), "OK")
    client.record_attempt(attempt)
    await client.execute_command(router, ["DEL", *keys])
