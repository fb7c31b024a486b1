"""Writes the fixtures of a release; see fixtures/README.md."""

import argparse
import asyncio
import json
import shutil
import tempfile
import zipfile
from pathlib import Path

from .cluster import Cluster
from .content import Content
from .scenarios import SCENARIOS, kill_while_converting

INTERFACE = "interface"
CONVERTING = "converting"
# An earlier release creates these clusters, and their format level is never raised.
LEVELS_BY_FIXTURE = {"level-3": 3, "level-4": 4}
OMITTED_FIXTURES_BY_FORMAT = {
    1: {"pools", "restarted", "archived", CONVERTING, *LEVELS_BY_FIXTURE},
    2: {"handoff-lost", "restarted", "archived", *LEVELS_BY_FIXTURE},
    3: {"handoff-lost", "archived", CONVERTING, *LEVELS_BY_FIXTURE},
    4: {"handoff-lost", CONVERTING, *LEVELS_BY_FIXTURE},
    5: {"handoff-lost", CONVERTING},
}
JSON_COMMANDS = (
    "cluster up --detach",
    "cluster init --shards 4",
    "locate key",
    "move --shard 0 --to-group 1 --max-freeze 10s",
    "move status 1",
    "move --shard 1 --to-group 0 --no-wait --max-freeze 1us",
    "status",
    "move abort 2",
    "move list",
    "group switchover --group 1",
    "node check-stop coordinator-0",
    "fault lag --node storage-0-1 --apply-delay 0s",
    "balancer status",
    "balancer off",
    "bench --rate 200 --players 100 --warm-up 0s --duration 2s --operation-timeout 60s --history {directory}/history",
    "verify {directory}/history",
    "group drain --group 0",
    "group remove --group 0",
    "cluster down",
)


def write_interface(cluster: Cluster, checkout: Path, archive: zipfile.ZipFile) -> None:
    outputs = [{"command": command, "output": cluster.run_command(command)} for command in JSON_COMMANDS]
    archive.writestr("outputs.json", json.dumps(outputs, indent=1).replace(str(cluster.directory), "{directory}"))
    for module in ("client", "protocol"):
        (jar,) = checkout.glob(f"dist/builds/*/shardgate-{module}-*.jar")
        archive.write(jar, jar.name)


async def write_data(cluster: Cluster, name: str, launcher: Path, archive: zipfile.ZipFile) -> None:
    await cluster.wait_until_healthy()
    cluster_id = cluster.run_command("status")["clusterId"]
    content = Content(cluster)
    await content.write_to_all_shards("initial")
    await (
        kill_while_converting(cluster, content, launcher) if name == CONVERTING else SCENARIOS[name](cluster, content)
    )
    await content.stop_load()
    expected = {"clusterId": cluster_id, "checks": content.checks}
    if content.archived_check_count:
        expected["archivedCheckCount"] = content.archived_check_count
        for path in sorted(cluster.archive_directory.rglob("*")):
            archive.write(path, "archive" / path.relative_to(cluster.archive_directory))
        shutil.rmtree(cluster.archive_directory)
    archive.writestr("expected.json", json.dumps(expected))
    for path in [cluster.directory / "launch.json", *sorted((cluster.directory / "data").rglob("*"))]:
        relative_path = path.relative_to(cluster.directory)
        # A node extracts its native libraries again at each start.
        if "native" not in relative_path.parts:
            archive.write(path, relative_path)


def write_fixtures() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("format_version", type=int, choices=OMITTED_FIXTURES_BY_FORMAT)
    parser.add_argument("checkout", type=Path, help="a checkout of the release")
    parser.add_argument("output_directory", type=Path)
    names = [*SCENARIOS, CONVERTING, INTERFACE]
    parser.add_argument("--format-1-checkout", type=Path, help="required if format_version is 2")
    for level in LEVELS_BY_FIXTURE.values():
        parser.add_argument(f"--format-{level}-checkout", type=Path, help="required if format_version is 5")
    parser.add_argument("--only", action="append", choices=names)
    arguments = parser.parse_args()
    format_version = arguments.format_version
    launcher = arguments.checkout / "bin/shardgate"
    for name in arguments.only or sorted(set(names) - OMITTED_FIXTURES_BY_FORMAT[format_version]):
        with (
            tempfile.TemporaryDirectory() as directory,
            zipfile.ZipFile(
                arguments.output_directory / f"{name}.zip", "w", zipfile.ZIP_DEFLATED, compresslevel=9
            ) as archive,
        ):
            cluster = Cluster(launcher, Path(directory), format_version)
            if name == CONVERTING:
                cluster.launcher, cluster.format_version = arguments.format_1_checkout / "bin/shardgate", 1
            if name in LEVELS_BY_FIXTURE:
                cluster.launcher = getattr(arguments, f"format_{LEVELS_BY_FIXTURE[name]}_checkout") / "bin/shardgate"
            cluster.start_cluster("--pool eu=2" if name == "pools" else "")
            try:
                if name in LEVELS_BY_FIXTURE:
                    cluster.replace_release(launcher, LEVELS_BY_FIXTURE[name])
                if name == INTERFACE:
                    write_interface(cluster, arguments.checkout, archive)
                else:
                    asyncio.run(write_data(cluster, name, launcher, archive))
            finally:
                cluster.run_command("cluster down")
        print(f"Wrote {name}.zip")


write_fixtures()
