"""Pipelines whose consecutive commands share a hash tag."""

import asyncio

from .client import RecordingClient, Write, build_transaction, parse_transaction
from .content import format_key
from .resp import (
    CONNECTION_ERRORS,
    Command,
    ErrorReply,
    describe_disconnection,
    encode_command,
    read_reply,
)

# A primary executes a write of more than 32 KiB on a worker thread, where a smaller one could overtake it.
VALUE_SIZES = (1, 1, 1, 40_000)
# The longest interval exceeds a router's request timeout.
SEND_INTERVALS_SECONDS = (0, 0, 0.01, 0.3, 1.6)
# Exceeds the outage after which a router answers CLUSTERDOWN.
ORDERED_REPLY_TIMEOUT_SECONDS = 30


async def send_delayed_writes(client: RecordingClient, pipeline: str, writes: list[Write]) -> None:
    """Sends the writes at intervals, like a save and its delayed unlock, and waits for their replies through faults."""
    router = client.select_router()
    attempts = [client.begin_write(write, router) for write in writes]
    replies: list[object] = []
    try:
        async with router.acquire_connection() as connection, asyncio.timeout(ORDERED_REPLY_TIMEOUT_SECONDS):
            for write, attempt in zip(writes, attempts, strict=True):
                await asyncio.sleep(client.generator.choice(SEND_INTERVALS_SECONDS))
                connection.writer.write(encode_command(build_transaction(write.build_steps(attempt))))
            while len(replies) < len(writes):
                replies.append(await read_reply(connection.reader))
    except CONNECTION_ERRORS as error:
        replies += [describe_disconnection(error)] * (len(writes) - len(replies))
    for index, (attempt, reply) in enumerate(zip(attempts, replies, strict=True)):
        attempt.pipeline, attempt.pipeline_index, attempt.is_unconditional = pipeline, index, True
        parse_transaction(attempt, reply)
        client.record_attempt(attempt)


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
