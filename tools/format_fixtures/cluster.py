"""A local cluster of the release whose files become fixtures."""

import asyncio
import json
import os
import signal
import subprocess
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from promise_check.resp import Command, ErrorReply, Router

BASE_PORTS_BY_FORMAT = {1: 10400, 2: 10500, 3: 10600, 4: 10700, 5: 10800}
WAIT_TIMEOUT_SECONDS = 90


async def wait_until(condition: Callable[[], bool]) -> None:
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while not await asyncio.to_thread(condition):
            await asyncio.sleep(0.02)


def fetch_move_phase(base_port: int) -> str:
    """Asks the first coordinator's status page, because a command may take longer to start than a phase lasts."""
    with urllib.request.urlopen(f"http://127.0.0.1:{base_port + 3}/status.json", timeout=10) as page:
        return str(json.load(page)["moves"][0]["phase"]).lower().replace("_", "-")


class Cluster:
    def __init__(self, launcher: Path, directory: Path, format_version: int) -> None:
        self.launcher = launcher
        self.directory = directory
        self.format_version = format_version
        self.base_port = BASE_PORTS_BY_FORMAT[format_version]
        # The data directories store the URL of their archive, so it has a fixed path.
        suffix = f"-{format_version}" if format_version > 4 else ""
        self.archive_directory = Path(f"/tmp/shardgate-fixture-archive{suffix}")
        self.router = Router(f"127.0.0.1:{self.base_port}", None, None, set())

    def run_command(self, command_line: str) -> Any:
        command = [str(self.launcher), *command_line.format(directory=self.directory).split()]
        return json.loads(subprocess.check_output([*command, "--json", "--dir", str(self.directory)], timeout=300))

    def start_cluster(self, options: str) -> None:
        """The long retention keeps the expiring request records for as long as the fixtures are used."""
        self.run_command(
            f"cluster up --detach --groups 2 --shards 4 --base-port {self.base_port} --memory 5120MiB"
            f" --enable-fault-injection --request-id-retention 18000d {options}"
        )

    def replace_release(self, launcher: Path, expected_level: int) -> None:
        self.run_command("cluster down")
        self.launcher = launcher
        self.run_command("cluster up --detach")
        level = self.run_command("status")["formatLevel"]
        if level != expected_level:
            raise ValueError(f"formatLevel={level}, expected {expected_level}")

    def find_pids(self, *node_id_prefixes: str) -> list[int]:
        pids = []
        for process in json.loads((self.directory / "cluster.json").read_text())["processes"]:
            with suppress(OSError):
                is_running = str(self.directory) in Path(f"/proc/{process['pid']}/cmdline").read_text()
                if is_running and process["id"].startswith(node_id_prefixes):
                    pids.append(process["pid"])
        return pids

    async def stop_nodes(self, *node_id_prefixes: str, signal_number: int = signal.SIGKILL) -> None:
        for pid in self.find_pids(*node_id_prefixes):
            os.kill(pid, signal_number)
        await wait_until(lambda: not self.find_pids(*node_id_prefixes))

    async def wait_for_phase(self, phase: str) -> None:
        await wait_until(lambda: fetch_move_phase(self.base_port) == phase)

    async def wait_until_healthy(self) -> None:
        await wait_until(lambda: all(group["healthy"] for group in self.run_command("status")["groups"]))

    async def execute_command(self, command: Command) -> Any:
        """Retries until there is a definite reply, so a write needs a request ID."""
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while True:
                (reply,) = await self.router.execute_pipeline([command])
                if not isinstance(reply, ErrorReply):
                    return reply
                if not reply.message.startswith(("TRYAGAIN", "TIMEOUT", "DISCONNECTED")):
                    return {"error": reply.message.split()[0]}
                await asyncio.sleep(0.05)
