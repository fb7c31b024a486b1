#!/usr/bin/env python3
"""Grows a local cluster under load from one group with one shard, by `cluster add-group` and the balancer alone.

While groups are added and for a further period, a random primary is killed or paused every few seconds, and once the
elected coordinator is killed. The exit code is 1 if the history has a violation, or if the busiest group ends above
1.15 times the mean load.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

from local_fleet import LAUNCHER, inject_fault, list_processes, run_command

MAX_IMBALANCE = 1.15
POLL_SECONDS = 5
FAULT_INTERVAL_SECONDS = 12
# Exceeds the time for which a change of load must last before the balancer acts.
STABLE_SECONDS = 40


def fetch_status(directory: Path) -> dict[str, Any]:
    port = next(process["httpPort"] for process in list_processes(directory) if process["role"] == "coordinator")
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/status.json") as response:
        return dict(json.load(response))


def print_progress(status: dict[str, Any], start_seconds: float) -> None:
    balancer = status["balancer"]
    print(
        f"{time.monotonic() - start_seconds:4.0f} s: {len(status['groups'])} groups, {len(status['shards'])} shards, "
        f"{len(status['moves'])} moves, imbalance {balancer['imbalance']:.2f}; {balancer['lastDecision'][:100]}",
        flush=True,
    )


def restart_elected_coordinator(directory: Path) -> None:
    node_id = fetch_status(directory)["coordinator"]
    os.kill(next(process["pid"] for process in list_processes(directory) if process["id"] == node_id), signal.SIGKILL)
    time.sleep(1)
    run_command(directory, "cluster", "start-node", node_id)


def add_groups_with_faults(directory: Path, options: argparse.Namespace, start_seconds: float) -> None:
    fault_count = 0
    next_fault_seconds = end_seconds = time.monotonic() + FAULT_INTERVAL_SECONDS
    group_count = 1
    while group_count < options.groups or time.monotonic() < end_seconds:
        if group_count < options.groups:
            run_command(directory, "cluster", "add-group")
            group_count += 1
            end_seconds = time.monotonic() + options.fault_seconds
            if group_count == options.groups // 2:
                restart_elected_coordinator(directory)
        else:
            time.sleep(POLL_SECONDS)
        if time.monotonic() >= next_fault_seconds:
            owner_ids = [shard["group"] for shard in json.loads(run_command(directory, "status", "--json"))["shards"]]
            inject_fault(directory, random.choice(owner_ids), is_pause=fault_count % 3 == 2)
            fault_count += 1
            next_fault_seconds = time.monotonic() + FAULT_INTERVAL_SECONDS
            print_progress(fetch_status(directory), start_seconds)
    print(f"{fault_count} primaries were killed or paused", flush=True)


def measure_final_imbalance(directory: Path, options: argparse.Namespace, start_seconds: float) -> float:
    """Returns the busiest group's load over the mean in the first period without a move or a split, or infinity."""
    routes: list[tuple[int, int]] = []
    loads: Counter[int] = Counter()
    changed_seconds = time.monotonic()
    while time.monotonic() < start_seconds + options.timeout_seconds:
        time.sleep(POLL_SECONDS)
        status = fetch_status(directory)
        print_progress(status, start_seconds)
        new_routes = [(shard["id"], shard["generation"]) for shard in status["shards"]]
        if new_routes != routes or status["problems"]:
            routes, loads, changed_seconds = new_routes, Counter(), time.monotonic()
            continue
        for shard in status["shards"]:
            loads[shard["group"]] += shard["readsPerSecond"] + shard["writesPerSecond"]
        if time.monotonic() - changed_seconds >= STABLE_SECONDS and loads.total() > 0:
            print(f"moves: {dict(Counter(move['phase'] for move in status['moves']))}")
            return float(max(loads.values()) * options.groups / loads.total())
    return float("inf")


def grow_under_load(directory: Path, options: argparse.Namespace) -> bool:
    stop_path, progress_path, report_path = directory / "stop", directory / "bench.log", directory / "bench.json"
    arguments = f"--rate {options.rate} --duration 2h --warm-up 5s --players 50000 --zipf 0.6 --threads 1 --json"
    with progress_path.open("w") as progress, report_path.open("w") as output:
        bench = subprocess.Popen(
            [LAUNCHER, "bench", "--dir", directory, "--stop-file", stop_path, *arguments.split()],
            stdout=output,
            stderr=progress,
        )
    try:
        while bench.poll() is None and " load:" not in progress_path.read_text():
            time.sleep(0.5)
        start_seconds = time.monotonic()
        run_command(directory, "balancer", "on")
        add_groups_with_faults(directory, options, start_seconds)
        imbalance = measure_final_imbalance(directory, options, start_seconds)
    finally:
        stop_path.touch()
        exit_code = bench.wait()
    report = json.loads(report_path.read_text())
    print(f"the busiest group ends with {imbalance:.3f} times the mean load")
    print(f"{report['phases'][0]['seconds']:.0f} s, {report['errorCount']} errors, verdict: {report['verdict']}")
    return imbalance <= MAX_IMBALANCE and exit_code == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="directory of a new cluster")
    defaults = {"groups": 16, "base-port": 7400, "memory-gib": 24, "rate": 4_000}
    defaults |= {"fault-seconds": 60, "timeout-seconds": 480}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    options = parser.parse_args()
    layout = f"--groups 1 --shards 1 --base-port {options.base_port} --memory {options.memory_gib}GiB"
    try:
        run_command(options.dir, "cluster", "up", "--detach", *layout.split())
        return 0 if grow_under_load(options.dir, options) else 1
    finally:
        run_command(options.dir, "cluster", "down")


if __name__ == "__main__":
    sys.exit(main())
