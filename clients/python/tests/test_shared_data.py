"""Runs the cases of clients/testdata, which the other clients run too."""

import asyncio
import json
import re
from pathlib import Path

from shardgate import AsyncSession, Command, ShardgateError, Transaction, create_command, decoders
from shardgate._token import encode_token, fold_sequence, parse_token
from shardgate._topology import Topology, get_hash_tag

from .fake_router import CLUSTER_ID_WITH_POOLS, FakeRouterTestCase

DATA_DIRECTORY = Path(__file__).parents[2] / "testdata"
VECTORS = json.loads((DATA_DIRECTORY / "vectors.json").read_bytes())


def build_command(name: str, *operands: str) -> Command[object]:
    if name != "TXN":
        return create_command(decoders.decode_text, name, *operands)
    transaction = Transaction()
    for step in zip(operands[::2], operands[1::2], strict=True):
        transaction.add_command(build_command(*step))
    return transaction.build_command()


def parse_entries(words: list[str]) -> dict[int, int]:
    return {int(shard_id): int(sequence) for shard_id, sequence in (word.split("=") for word in words)}


async def execute_call(session: AsyncSession, request_id: str, *arguments: str) -> object:
    command = build_command(*arguments)
    try:
        return await session.execute_command(command if request_id == "-" else command.with_request_id(request_id))
    except ShardgateError as error:
        return f"{type(error).__name__} {error.error_code}"


def format_folded_sequence(match: re.Match[str]) -> str:
    sequence = fold_sequence(int(match[3]), is_open_ended=match[2] == "f")
    return str(-3 - sequence if match[1] else sequence)


class SharedDataTest(FakeRouterTestCase):
    async def test_calls_follow_the_scenarios(self) -> None:
        for scenario in (DATA_DIRECTORY / "call-scenarios.txt").read_text().split("\nscenario ")[1:]:
            text = re.sub(r"(-?)\b([ef])(\d+)", format_folded_sequence, scenario)
            title, *lines = text.strip().splitlines()
            with self.subTest(title):
                await self.run_scenario(lines)

    async def run_scenario(self, lines: list[str]) -> None:
        router = await self.start_router()
        client = await self.connect_client(router)
        session = client.create_session()
        outcomes: dict[str, asyncio.Task[object]] = {}
        call_ids: dict[str, str] = {}
        request_ids: dict[str, str] = {}
        for line in lines:
            match line.replace("|", "\r\n").split(" "):
                case ["start", name, *operands]:
                    outcomes[name] = asyncio.create_task(execute_call(session, *operands))
                case ["receive", name, *expected]:
                    call_ids[name], sequence, fresh, request_id, *_ = await router.receive_call()
                    id_change = "same" if request_id == request_ids.get(name) else "new"
                    self.assertEqual([sequence, fresh, id_change if request_id else "none"], expected, line)
                    request_ids[name] = request_id
                case ["reply", name, sequence, *words]:
                    router.writer.write(f"*3\r\n:{call_ids[name]}\r\n:{sequence}\r\n{' '.join(words)}".encode())
                case ["fragment", name, sequence, remaining_bytes, text]:
                    header = f">4\r\n:{call_ids[name]}\r\n:{sequence}\r\n:{remaining_bytes}\r\n"
                    router.writer.write(f"{header}${len(text)}\r\n{text}\r\n".encode())
                case ["participant", name, *entry]:
                    numbers = "".join(f"${len(number)}\r\n{number}\r\n" for number in (call_ids[name], *entry))
                    router.writer.write(f">2\r\n$12\r\nparticipants\r\n*3\r\n{numbers}".encode())
                case ["push", text]:
                    router.writer.write(text.encode())
                case ["disconnect"]:
                    router.writer.close()
                case ["expect", name, *words]:
                    self.assertEqual(await outcomes[name], " ".join(words), line)
                case ["resume", *words]:
                    session = client.resume_session(encode_token(CLUSTER_ID_WITH_POOLS, parse_entries(words)))
                case ["import", token]:
                    session = client.resume_session(token)
                case ["entries", *words]:
                    entries = parse_token(CLUSTER_ID_WITH_POOLS, session.export_token())
                    self.assertEqual(entries, parse_entries(words), line)
                case ["node" | "token", *_]:
                    pass
                case _:
                    self.fail(f"invalid {line=}")

    def test_keys_have_the_same_shards_as_in_the_router(self) -> None:
        topology = Topology()
        topology.read_handshake([int(VECTORS["clusterId"]), 3, [[b"eu", 5]]])
        for shard_id in VECTORS["childIds"]:
            topology.add_shard(shard_id)
        for key, shard_id in VECTORS["shardIdsByKey"].items():
            self.assertEqual(topology.find_shard_id(get_hash_tag(key.encode())), shard_id, key)

    def test_tokens_have_the_same_text_as_in_the_router(self) -> None:
        cluster_id = int(VECTORS["clusterId"])
        for token in VECTORS["tokens"]:
            text = token["text"]
            pairs = re.findall(r"(\d+)=(\d+)", token["entries"])
            self.assertEqual(encode_token(cluster_id, {int(shard): int(sequence) for shard, sequence in pairs}), text)
            self.assertEqual(encode_token(cluster_id, parse_token(cluster_id, text)), text)
            self.assertRaisesRegex(ShardgateError, "BADTOKEN .* expected cluster_id", parse_token, cluster_id + 1, text)
            self.assertRaisesRegex(ShardgateError, "BADTOKEN .* checksum", parse_token, cluster_id, "B" + text[1:])
