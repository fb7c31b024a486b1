#!/usr/bin/env python3
"""Runs bench scenarios on new local clusters, and prints their figures. With several launchers it alternates.

Arguments after `--` are passed to `bench`, and replace a test's own options of the same name. The exit code is 1 if a
run fails or an answer is wrong. Linux only.
"""

import argparse
import contextlib
import json
import os
import secrets
import shlex
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

TOOLS_DIRECTORY = Path(__file__).resolve().parent
DEFAULT_LAUNCHER = TOOLS_DIRECTORY.parent / "bin" / "shardgate"
BENCH_JAR_PATTERN = "shardgate-bench-*.jar"
PLAYER_BYTES = 300_000
MEBIBYTE = 1 << 20
COORDINATORS_MIB = 768
MIN_ROUTER_MIB = 768
MONITOR_PORT_OFFSET = 99
OVERLOAD_HEAP_GIB = 6
MISSED_REQUIREMENT_EXIT_CODE = 3


@dataclass(frozen=True)
class Test:
    """has_memory_limit applies --node-memory-mib and the page cache limit; otherwise `cluster up` sizes the nodes.

    has_one_storage_core confines the warm storage nodes to one core, so that the others can offer an overload.
    """

    group_count: int
    has_memory_limit: bool
    bench_arguments: str
    cluster_arguments: str = ""
    has_one_storage_core: bool = False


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
    }


def find_library_directory(launcher: Path) -> Path:
    """Builds a checkout if that is necessary."""
    root = launcher.resolve().parent.parent
    if not (root / "bin/lib/build.sh").exists():
        return root / "lib"
    script = '. bin/lib/jdk.sh; . bin/lib/build.sh; select_jdk javac; ensure_build "$PWD"; echo "$library_directory"'
    return Path(subprocess.check_output(["bash", "-ec", script], cwd=root, text=True).strip())


def create_generator(launcher: Path, bench_launcher: Path, directory: Path) -> Path:
    """Returns a launcher of the release of `launcher`, with the bench module of `bench_launcher`.

    The release keeps its own client and its own administrative protocol, so one workload can measure any release.
    """
    # With the build script, the launcher would treat directory as a checkout.
    shutil.copytree(launcher.resolve().parent, directory / "bin", ignore=shutil.ignore_patterns("build.sh"))
    shutil.copytree(find_library_directory(launcher), directory / "lib", ignore=shutil.ignore_patterns("*.jsa"))
    # The jar keeps its file name, because the release's manifest lists it with the release's version.
    (bench_jar,) = (directory / "lib").glob(BENCH_JAR_PATTERN)
    shutil.copy(next(find_library_directory(bench_launcher).glob(BENCH_JAR_PATTERN)), bench_jar)
    return directory / "bin" / "shardgate"


@contextlib.contextmanager
def start_cluster(launcher: Path, test: Test, directory: Path, options: argparse.Namespace) -> Iterator[str]:
    """Yields the address of the cluster's monitor, and deletes the cluster afterwards."""
    arguments = ["--groups", str(test.group_count), "--base-port", str(options.base_port)]
    arguments += shlex.split(f"{test.cluster_arguments} {options.cluster_options}")
    monitor_port = options.base_port + MONITOR_PORT_OFFSET
    monitor_command = [sys.executable, str(TOOLS_DIRECTORY / "storage_monitor.py"), "--port", str(monitor_port)]
    if test.has_memory_limit:
        node_mib = options.node_memory_mib
        total_mib = COORDINATORS_MIB + max(MIN_ROUTER_MIB, node_mib // 3) + 3 * test.group_count * node_mib
        arguments += ["--memory", f"{total_mib}MiB"]
        monitor_command += ["--page-cache-mib", str(node_mib // 3)]
    try:
        up_command = [str(launcher), "cluster", "up", "--detach", "--dir", str(directory), *arguments]
        subprocess.run(up_command, check=True, stdout=subprocess.DEVNULL)
        with subprocess.Popen([*monitor_command, *map(str, directory.glob("data/storage-*"))]) as monitor:
            try:
                yield f"127.0.0.1:{monitor_port}"
            finally:
                monitor.terminate()
    finally:
        subprocess.run([launcher, "cluster", "down", "--dir", directory], check=False, stdout=subprocess.DEVNULL)
        shutil.rmtree(directory / "data", ignore_errors=True)


def confine_storage_nodes(generator: Path, directory: Path) -> list[str]:
    """Reserves one core for the storage nodes, and returns the command prefix that keeps the generator off it."""
    warm_up_options = ["--concurrency", "512", "--duration", "12s", "--no-verify"]
    subprocess.run([generator, "bench", "--dir", directory, *warm_up_options], check=True, capture_output=True)
    *other_cores, storage_core = sorted(os.sched_getaffinity(0))
    other_core_list = ",".join(map(str, other_cores))
    for process in json.loads((directory / "cluster.json").read_text())["processes"]:
        core_list = str(storage_core) if process["role"] == "storage" else other_core_list
        command = ["taskset", "--all-tasks", "--pid", "--cpu-list", core_list, str(process["pid"])]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    # The generator holds each refused operation until its timeout, and a heap that has to grow stalls its threads.
    return ["taskset", "--cpu-list", other_core_list, "env", f"SHARDGATE_BENCH_JVM_OPTIONS=-Xms{OVERLOAD_HEAP_GIB}g"]


def merge_arguments(test_arguments: str, extra_arguments: list[str]) -> list[str]:
    scenario, *test_options = test_arguments.split(" --")
    extra_names = {argument.partition("=")[0] for argument in extra_arguments}
    option_words = [f"--{option}".split() for option in test_options]
    return [
        scenario,
        *(word for words in option_words if words[0] not in extra_names for word in words),
        *extra_arguments,
    ]


def read_figures(report_file: Path) -> dict[str, float]:
    report = json.loads(report_file.read_text())
    figures: dict[str, float] = report["figures"]
    if report["scenario"] == "game":
        phase = report["phases"][0]
        figures["operations/s"] = phase["operationsPerSecond"]
        figures["operations per core-second"] = phase["servers"]["operationsPerCoreSecond"]
        for kind in ("reads", "writes"):
            figures |= {f"{kind} {rank} (ms)": phase["streams"][0][kind][f"{rank}Millis"] for rank in ("p50", "p99")}
    return figures | {check["name"]: check["value"] for check in report["checks"]}


def print_table(results: dict[tuple[str, str], list[list[float]]], launchers: list[Path]) -> None:
    print("\nMedian (each run), and the ratio to the first launcher:", " | ".join(map(str, launchers)))
    for (test_name, figure_name), values_by_launcher in results.items():
        medians = [statistics.median(values) if values else 0 for values in values_by_launcher]
        cells = []
        for index, values in enumerate(values_by_launcher):
            runs = f" ({' '.join(f'{value:.2f}' for value in values)})" if len(values) > 1 else ""
            ratio = f" {medians[index] / medians[0]:.2f}x" if index > 0 and medians[0] else ""
            cells.append(f"{medians[index]:.2f}{runs}{ratio}" if values else "missing")
        print(f"{test_name}: {figure_name}: {' | '.join(cells)}")


def parse_options(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tests", nargs="+", choices=list(list_tests(0, False)), metavar="TEST", help="%(choices)s")
    parser.add_argument("--launcher", type=Path, action="append", help="a bin/shardgate; default: this checkout's")
    parser.add_argument("--bench-from", type=Path, default=DEFAULT_LAUNCHER, help="the launcher whose workload is run")
    parser.add_argument("--rounds", type=int, default=1, help="default: 1")
    parser.add_argument("--quick", action="store_true", help="a fifth of the data, short phases and few moves")
    parser.add_argument(
        "--node-memory-mib", type=int, help="the data is 8 times this; default: 2048, or 768 with --quick"
    )
    parser.add_argument("--cluster-options", default="", help="further options of `cluster up`")
    parser.add_argument("--base-port", type=int, default=7400, help="the first of 100 ports; default: 7400")
    parser.add_argument("--data-dir", type=Path, help="on a disk; default: the temporary directory")
    parser.add_argument("--output-dir", type=Path, help="keeps each run's JSON report, progress and server logs")
    options = parser.parse_args(arguments)
    # Below about 2 GiB, the JVM's fixed share leaves too little cache for the active players.
    options.node_memory_mib = options.node_memory_mib or (768 if options.quick else 2048)
    return options


def run_test(launcher: Path, generator: Path, test: Test, run_directory: Path, options: argparse.Namespace) -> bool:
    """Prints the text report, writes report.json to run_directory, and returns whether every answer was right."""
    cluster_directory = run_directory / "cluster"
    progress_file = run_directory / "progress.log"
    run_directory.mkdir()
    with start_cluster(launcher, test, cluster_directory, options) as monitor, progress_file.open("w") as progress:
        prefix = confine_storage_nodes(generator, cluster_directory) if test.has_one_storage_core else []
        arguments = merge_arguments(f"{test.bench_arguments} --dataset {options.dataset}", options.bench_arguments)
        arguments += ["--dir", str(cluster_directory), "--monitor", monitor]
        arguments += ["--json-file", str(run_directory / "report.json")]
        command = [*prefix, str(generator), "bench", *arguments]
        exit_code = subprocess.run(command, stderr=progress, check=False).returncode
    if exit_code not in (0, MISSED_REQUIREMENT_EXIT_CODE):
        print(f"bench exited with code {exit_code}:\n{progress_file.read_text()[-2000:]}", flush=True)
        return False
    return True


def main() -> int:
    separator_index = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options = parse_options(sys.argv[1:separator_index])
    options.bench_arguments = sys.argv[separator_index + 1 :]
    launchers = options.launcher or [DEFAULT_LAUNCHER]
    tests = list_tests(options.node_memory_mib, options.quick)
    results: dict[tuple[str, str], list[list[float]]] = defaultdict(lambda: [[] for _ in launchers])
    has_failed = False
    with tempfile.TemporaryDirectory(prefix="shardgate-", dir=options.data_dir) as temporary_name:
        directory = Path(temporary_name).resolve()
        generators = [
            create_generator(launcher, options.bench_from, directory / f"generator-{index}")
            for index, launcher in enumerate(launchers)
        ]
        for round_index in range(options.rounds):
            # The name is the seed of the players' sizes and items.
            options.dataset = secrets.token_hex(4)
            for test_name in options.tests:
                for index, launcher in enumerate(launchers):
                    print(f"\n=== {test_name}, round {round_index + 1}, {launcher}", flush=True)
                    run_directory = directory / f"{test_name}-round-{round_index + 1}-launcher-{index + 1}"
                    if run_test(launcher, generators[index], tests[test_name], run_directory, options):
                        for name, value in read_figures(run_directory / "report.json").items():
                            results[test_name, name][index].append(value)
                    else:
                        has_failed = True
                    if options.output_dir:
                        shutil.copytree(run_directory, options.output_dir / run_directory.name, dirs_exist_ok=True)
    print_table(results, launchers)
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
