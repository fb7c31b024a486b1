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
import zipfile
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from measure_catalog import Test, list_tests

TOOLS_DIRECTORY = Path(__file__).resolve().parent
DEFAULT_LAUNCHER = TOOLS_DIRECTORY.parent / "bin" / "shardgate"
BENCH_JAR_PATTERN = "shardgate-bench-*.jar"
SHARD_IDS_CLASS = "io/shardgate/protocol/ShardIds.class"
COORDINATORS_MIB = 768
MIN_ROUTER_MIB = 768
MONITOR_PORT_OFFSET = 99
OVERLOAD_HEAP_GIB = 6
MISSED_REQUIREMENT_EXIT_CODE = 3


def find_library_directory(launcher: Path) -> Path:
    """Builds a checkout if that is necessary."""
    root = launcher.resolve().parent.parent
    if not (root / "bin/lib/build.sh").exists():
        return root / "lib"
    script = '. bin/lib/jdk.sh; . bin/lib/build.sh; select_jdk javac; ensure_build "$PWD"; echo "$library_directory"'
    return Path(subprocess.check_output(["bash", "-ec", script], cwd=root, text=True).strip())


def predates_splits(generator_directory: Path) -> bool:
    """Releases 0.1.0 and 0.2.0 lack the class that computes the IDs of split shards."""
    return any(generator_directory.glob("lib/shardgate-client-0.[12].*.jar"))


def create_generator(launcher: Path, bench_launcher: Path, directory: Path) -> Path:
    """Returns a launcher of the release of `launcher`, with the bench module of `bench_launcher`.

    The release keeps its own client and its own administrative protocol, so one workload can measure any release.
    """
    # With the build script, the launcher would treat directory as a checkout.
    shutil.copytree(launcher.resolve().parent, directory / "bin", ignore=shutil.ignore_patterns("build.sh"))
    shutil.copytree(find_library_directory(launcher), directory / "lib", ignore=shutil.ignore_patterns("*.jsa"))
    # The jar keeps its file name, because the release's manifest lists it with the release's version.
    (bench_jar,) = (directory / "lib").glob(BENCH_JAR_PATTERN)
    bench_library = find_library_directory(bench_launcher)
    shutil.copy(next(bench_library.glob(BENCH_JAR_PATTERN)), bench_jar)
    if predates_splits(directory):
        protocol_jar = next(bench_library.glob("shardgate-protocol-*.jar"))
        with zipfile.ZipFile(protocol_jar) as source, zipfile.ZipFile(bench_jar, "a") as target:
            target.writestr(SHARD_IDS_CLASS, source.read(SHARD_IDS_CLASS))
    return directory / "bin" / "shardgate"


@contextlib.contextmanager
def start_cluster(launcher: Path, test: Test, directory: Path, options: argparse.Namespace) -> Iterator[str]:
    """Yields the address of the cluster's monitor, and deletes the cluster afterwards."""
    arguments = ["--groups", str(test.group_count), "--base-port", str(options.base_port)]
    arguments += shlex.split(f"{test.cluster_arguments} {options.cluster_options}")
    monitor_port = options.base_port + MONITOR_PORT_OFFSET
    monitor_command = [sys.executable, str(TOOLS_DIRECTORY / "storage_monitor.py"), "--port", str(monitor_port)]
    if test.has_memory_limit:
        node_mib = options.node_memory_mib or test.node_memory_mib or options.default_node_memory_mib
        total_mib = COORDINATORS_MIB + max(MIN_ROUTER_MIB, node_mib // 3) + 3 * test.group_count * node_mib
        arguments += ["--memory", f"{total_mib}MiB"]
        monitor_command += ["--page-cache-mib", str(test.page_cache_mib or node_mib // 3)]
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


def read_details(report_file: Path) -> dict[str, float]:
    """Returns the figures of each phase and stream, from which summaries select."""
    report = json.loads(report_file.read_text())
    streams = [(phase["name"], stream) for phase in report["phases"] for stream in phase["streams"]]
    details = {
        f"{phase_name}: {stream['name']}: {kind} {rank} (ms)": stream[kind][f"{rank}Millis"]
        for phase_name, stream in streams
        for kind in ("reads", "writes", "logins")
        for rank in ("p50", "p99", "max")
    }
    for phase in report["phases"]:
        operation_count = max(1, phase["operationsPerSecond"] * phase["seconds"])
        cpu_seconds = sum(phase["servers"]["cpuSeconds"].values())
        details[f"{phase['name']}: operations/s"] = phase["operationsPerSecond"]
        details[f"{phase['name']}: CPU per operation (us)"] = 1e6 * cpu_seconds / operation_count
        if disk := phase.get("disk"):
            details[f"{phase['name']}: bytes read per operation"] = disk["readBytes"] / operation_count
            details[f"{phase['name']}: tables (MB)"] = disk["tableBytes"] / 1e6
    return details | {
        "longest move (s)": max((move["durationMillis"] / 1e3 for move in report["moves"]["details"]), default=0),
        "errors": report["errorCount"],
        "longest send delay (ms)": max(stream["sendDelay"]["maxMillis"] for _, stream in streams),
    }


def format_summary(test: Test, report_file: Path) -> str:
    figures = read_details(report_file) | read_figures(report_file)
    names = test.summary | {"errors": "errors", "send_delay_ms": "longest send delay (ms)"}
    return " ".join(f"{key}={round(figures[name], 1):g}" for key, name in names.items() if name in figures)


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
    parser.add_argument("--quick", action="store_true", help="less data and load, short phases and few moves")
    parser.add_argument(
        "--node-memory-mib", type=int, help="the data is 8 times this; default: 2048, or 768 with --quick"
    )
    parser.add_argument("--cluster-options", default="", help="further options of `cluster up`")
    parser.add_argument("--base-port", type=int, default=7400, help="the first of 100 ports; default: 7400")
    parser.add_argument("--data-dir", type=Path, help="on a disk; default: the temporary directory")
    parser.add_argument("--output-dir", type=Path, help="keeps each run's JSON report, progress and server logs")
    options = parser.parse_args(arguments)
    # Below about 2 GiB, the JVM's fixed share leaves too little cache for the active players.
    options.default_node_memory_mib = 768 if options.quick else 2048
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
        if predates_splits(generator.parent.parent):
            arguments.append("--no-splits")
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
    tests = list_tests(options.node_memory_mib or options.default_node_memory_mib, options.quick)
    results: dict[tuple[str, str], list[list[float]]] = defaultdict(lambda: [[] for _ in launchers])
    summaries = []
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
                        summary = format_summary(tests[test_name], run_directory / "report.json")
                    else:
                        summary = "FAILED"
                        has_failed = True
                    summaries.append(f"{test_name} {launcher.resolve().parent.parent.name}: {summary}")
                    if options.output_dir:
                        shutil.copytree(run_directory, options.output_dir / run_directory.name, dirs_exist_ok=True)
    print_table(results, launchers)
    print("", *summaries, sep="\n")
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
