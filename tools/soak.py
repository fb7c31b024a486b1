#!/usr/bin/env python3
"""Runs a local cluster under load, trades, expiry, a backup, moves, splits and random faults, and checks that its resource use stays flat.

The first process of each group, of the routers and of the coordinators is paused but never killed, because a restart
would hide a leak. Those processes are sampled once a minute, after a full collection. Needs JAVA_HOME to be a JDK.
"""

import argparse
import asyncio
import json
import os
import random
import re
import signal
import statistics
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import Any

from promise_check.soak_load import run_soak_load

MEBIBYTE = 1 << 20
SAMPLE_INTERVAL_SECONDS = 60
WINDOW_COUNT = 6
# A figure is flat if its median in the last window exceeds the highest median of the two windows around the middle of
# the run by at most this share, plus the figure's allowance for noise.
GROWTH_TOLERANCE = 0.05
NOISE_ALLOWANCES = {"live_heap_mib": 2, "malloc_used_mib": 8, "rss_mib": 8, "descriptors": 10, "disk_mib": 16}

Node = dict[str, Any]


class Soak:
    def __init__(self, launcher: Path, output_directory: Path, seed: int) -> None:
        self.launcher = launcher
        self.output_directory = output_directory
        self.cluster_directory = output_directory / "cluster"
        self.generator = random.Random(seed)
        self.fault_counts: Counter[str] = Counter()
        self.split_count = 0

    def build_command(self, *arguments: str) -> list[str]:
        return [str(self.launcher), *arguments, f"--dir={self.cluster_directory}"]

    def run_command(self, *arguments: str) -> str:
        return subprocess.run(self.build_command(*arguments), stdout=subprocess.PIPE, text=True, check=True).stdout

    def list_nodes(self) -> list[Node]:
        nodes: list[Node] = json.loads((self.cluster_directory / "cluster.json").read_text())["processes"]
        return nodes

    def split_shard(self, shard_id: int) -> None:
        """A fault or a move can refuse the split."""
        if subprocess.run(self.build_command("split", f"--shard={shard_id}"), check=False).returncode == 0:
            self.split_count += 1

    def inject_fault(self) -> None:
        node = self.generator.choice(self.list_nodes())
        fault = "pause" if is_sampled(node) or self.generator.random() < 0.4 else "kill"
        duration = self.generator.choice([0.3, 1, 2, 4])
        print(f"{time.strftime('%T')} {fault} {node['id']} for {duration} s", flush=True)
        self.fault_counts[fault] += 1
        os.kill(node["pid"], signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        time.sleep(duration)
        if fault == "pause":
            os.kill(node["pid"], signal.SIGCONT)
        else:
            self.run_command("cluster", "start-node", node["id"])
        time.sleep(self.generator.uniform(6, 14))
        deadline = time.monotonic() + 120
        while not all(group["healthy"] for group in json.loads(self.run_command("status", "--json"))["groups"]):
            if time.monotonic() > deadline:
                raise TimeoutError(f"a group is unhealthy 120 s after the {fault} of {node['id']}")
            time.sleep(1)

    def sample_node(self, node: Node, minute: int) -> dict[str, float]:
        """Also saves the class histogram, the JVM's and malloc's memory reports, and the metrics."""
        jcmd = [f"{os.environ['JAVA_HOME']}/bin/jcmd", str(node["pid"])]
        histogram, tracked_memory, malloc_info = (
            subprocess.run([*jcmd, command], stdout=subprocess.PIPE, text=True, check=True).stdout
            for command in ("GC.class_histogram", "VM.native_memory", "System.native_heap_info")
        )
        with urllib.request.urlopen(f"http://127.0.0.1:{node['httpPort']}/metrics", timeout=10) as response:
            metrics = response.read().decode()
        process_directory = Path(f"/proc/{node['pid']}")
        status = (process_directory / "status").read_text()
        details = histogram + tracked_memory + malloc_info + status + metrics
        (self.output_directory / "samples" / f"{node['id']}-{minute:03}.txt").write_text(details)
        # malloc_info ends with the totals of all arenas.
        malloc_sizes = {name: int(size) for name, size in re.findall(r'type="(\w+)".*?size="(\d+)"', malloc_info)}
        malloc_used = malloc_sizes["current"] + malloc_sizes["mmap"] - malloc_sizes["fast"] - malloc_sizes["rest"]
        return {
            "live_heap_mib": int(histogram.split()[-1]) / MEBIBYTE,
            "malloc_used_mib": malloc_used / MEBIBYTE,
            "rss_mib": int(status.split("VmRSS:")[1].split()[0]) / 1024,
            "descriptors": len(os.listdir(process_directory / "fd")),
            "disk_mib": measure_disk_mebibytes(self.cluster_directory / "data" / node["id"]),
        }

    def run_load(self, minutes: int, rate: int) -> tuple[int, dict[tuple[str, str], list[float]]]:
        """Returns the exit code of `bench`, and the samples by node ID and figure."""
        load_options = [f"--rate={rate}", "--write-share=0.5", "--value-size=2KB", "--moves", f"--duration={minutes}m"]
        series: dict[tuple[str, str], list[float]] = defaultdict(list)
        with (self.output_directory / "bench.txt").open("w") as report_file:
            bench = subprocess.Popen(self.build_command("bench", *load_options), stdout=report_file, stderr=report_file)
        try:
            start_time = time.monotonic()
            time.sleep(15)
            for minute in range(1, minutes + 1):
                # Each split adds a store, so all of them precede the windows that are compared.
                if minute <= minutes // 3:
                    self.split_shard(minute - 1)
                while time.monotonic() < start_time + minute * SAMPLE_INTERVAL_SECONDS - 10:
                    self.inject_fault()
                for node in filter(is_sampled, self.list_nodes()):
                    sample = self.sample_node(node, minute)
                    print(f"minute {minute} {node['id']}", *(f"{name}={value:.1f}" for name, value in sample.items()))
                    for name, value in sample.items():
                        series[node["id"], name].append(value)
            return bench.wait(), series
        finally:
            bench.kill()


def is_sampled(node: Node) -> bool:
    return str(node["id"]).endswith("-0")


def measure_disk_mebibytes(directory: Path) -> float:
    # du fails on a file that is deleted meanwhile, but still prints the total.
    output = subprocess.run(["du", "-sk", directory], capture_output=True, text=True, check=False).stdout
    return int(output.split()[0]) / 1024 if output else 0


def print_trends(series: dict[tuple[str, str], list[float]]) -> bool:
    """Prints the median of each window, and returns whether every figure is flat."""
    is_every_figure_flat = True
    for (node_id, name), values in series.items():
        bounds = [len(values) * index // WINDOW_COUNT for index in range(WINDOW_COUNT + 1)]
        medians = [statistics.median(values[start:end]) for start, end in pairwise(bounds)]
        reference = max(medians[WINDOW_COUNT // 2 - 1 : WINDOW_COUNT // 2 + 1])
        is_flat = medians[-1] <= reference * (1 + GROWTH_TOLERANCE) + NOISE_ALLOWANCES[name]
        print(f"{node_id:14} {name:16}", *(f"{median:8.1f}" for median in medians), "flat" if is_flat else "GROWS")
        is_every_figure_flat &= is_flat
    return is_every_figure_flat


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--minutes", type=int, default=30)
    parser.add_argument("--rate", type=int, default=6000, help="operations per second")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--launcher", type=Path, default=Path(__file__).parents[1] / "bin/shardgate")
    arguments = parser.parse_args()
    if arguments.minutes < WINDOW_COUNT:
        parser.error(f"--minutes {arguments.minutes} is below the minimum of {WINDOW_COUNT}")
    if arguments.output_directory.exists():
        parser.error(f"--output-directory {arguments.output_directory} already exists")
    if not Path(os.environ.get("JAVA_HOME", ""), "bin/jcmd").exists():
        parser.error(f"JAVA_HOME={os.environ.get('JAVA_HOME', '')} has no bin/jcmd")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    (arguments.output_directory / "samples").mkdir(parents=True)
    os.environ["SHARDGATE_JVM_OPTIONS"] = f"-XX:NativeMemoryTracking=summary {os.getenv('SHARDGATE_JVM_OPTIONS', '')}"
    soak = Soak(arguments.launcher, arguments.output_directory, arguments.seed)
    # This total gives each storage node 1 GiB.
    cluster_options = ["--routers=2", "--memory=7600MiB", "--request-id-retention=1m"]
    soak.run_command("cluster", "up", "--detach", f"--base-port={arguments.base_port}", *cluster_options)
    try:
        archive_directory = arguments.output_directory.resolve() / "archive"
        archive_directory.mkdir()
        soak.run_command("backup", "start", f"--to=file://{archive_directory}", "--retention=5m")
        router_addresses = [node["address"] for node in soak.list_nodes() if node["role"] == "router"]
        with ThreadPoolExecutor(1) as executor:
            stop_event = threading.Event()
            trades = executor.submit(asyncio.run, run_soak_load(router_addresses, arguments.seed, stop_event))
            try:
                bench_exit_code, series = soak.run_load(arguments.minutes, arguments.rate)
            finally:
                stop_event.set()
            trade_count, failures = trades.result()
        soak.run_command("backup", "verify", f"--from=file://{archive_directory}")
    finally:
        soak.run_command("cluster", "down")
    if not soak.split_count:
        failures.append("no split has completed")
    print(f"faults: {dict(soak.fault_counts)}; exit code of bench: {bench_exit_code}")
    print(f"trades: {trade_count}; splits: {soak.split_count}", *failures, sep="\n")
    has_passed = print_trends(series) and bench_exit_code == 0 and not failures
    print("Verdict:", "OK" if has_passed else "FAILED")
    return int(not has_passed)


if __name__ == "__main__":
    sys.exit(main())
