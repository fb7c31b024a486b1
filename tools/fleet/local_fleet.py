#!/usr/bin/env python3
"""Starts a local cluster and measures its start-up, its idle CPU, and its failovers under load with constant moves.

The exit code is 1 if the history has a violation or a node that was not killed or paused lost its primary role.
"""

import argparse
import json
import os
import random
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "shardgate"
FAULT_INTERVAL_SECONDS = 5
PAUSE_SECONDS = 3


def run_command(directory: Path, *arguments: str) -> str:
    return subprocess.check_output([LAUNCHER, *arguments, "--dir", directory], text=True)


def list_processes(directory: Path) -> list[dict[str, Any]]:
    return list(json.loads((directory / "cluster.json").read_text())["processes"])


def list_groups(directory: Path) -> list[dict[str, Any]]:
    return list(json.loads(run_command(directory, "status", "--json"))["groups"])


def read_cpu_seconds(directory: Path) -> dict[str, float]:
    """Returns the CPU time by role."""
    totals: dict[str, float] = {}
    for process in list_processes(directory):
        fields = Path(f"/proc/{process['pid']}/stat").read_text().rsplit(")", 1)[1].split()
        seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        totals[process["role"]] = totals.get(process["role"], 0) + seconds
    return totals


def measure_idle_cpu(directory: Path, label: str, seconds: int) -> None:
    before = read_cpu_seconds(directory)
    time.sleep(seconds)
    cores = {role: (total - before[role]) / seconds for role, total in read_cpu_seconds(directory).items()}
    kibibytes = 0
    for process in list_processes(directory):
        kibibytes += int(
            re.findall(r"^Pss: +(\d+)", Path(f"/proc/{process['pid']}/smaps_rollup").read_text(), re.MULTILINE)[0]
        )
    by_role = ", ".join(f"{role} {value:.2f}" for role, value in sorted(cores.items()))
    print(f"idle {label}: {sum(cores.values()):.2f} cores ({by_role}), {kibibytes / 2**20:.1f} GiB")


def inject_fault(directory: Path, group_id: int, is_pause: bool) -> None:
    primary_id = list_groups(directory)[group_id]["primary"]
    pid = next(process["pid"] for process in list_processes(directory) if process["id"] == primary_id)
    os.kill(pid, signal.SIGSTOP if is_pause else signal.SIGKILL)
    time.sleep(PAUSE_SECONDS)
    if is_pause:
        os.kill(pid, signal.SIGCONT)
    else:
        run_command(directory, "cluster", "start-node", primary_id)


def run_load(directory: Path, options: argparse.Namespace) -> bool:
    """Kills or pauses the primary of a different group at each interval. Returns whether the requirements were met."""
    terms_before = [group["term"] for group in list_groups(directory)]
    progress_path, report_path = directory / "bench.log", directory / "bench.json"
    arguments = f"--rate {options.rate} --duration {options.load_seconds}s --connections {options.routers}"
    arguments += f" --lag {options.lag_seconds}s --warm-up 30s --players 100000 --threads 2 --moves --json"
    with progress_path.open("w") as progress, report_path.open("w") as output:
        bench = subprocess.Popen(
            [LAUNCHER, "bench", "--dir", directory, *arguments.split()], stdout=output, stderr=progress
        )
    while bench.poll() is None and " load:" not in progress_path.read_text():
        time.sleep(0.5)
    deadline = time.monotonic() + options.load_seconds - 2 * FAULT_INTERVAL_SECONDS
    faults: dict[int, str] = {}
    for group_id in random.sample(range(options.groups), options.groups):
        if time.monotonic() > deadline or bench.poll() is not None:
            break
        faults[group_id] = "pause" if len(faults) % 3 == 2 else "kill"
        inject_fault(directory, group_id, faults[group_id] == "pause")
        time.sleep(FAULT_INTERVAL_SECONDS - PAUSE_SECONDS)
    exit_code = bench.wait()
    print_report(json.loads(report_path.read_text()), faults)
    unexpected_ids = [
        group["id"]
        for group in list_groups(directory)
        if group["term"] - terms_before[group["id"]] > (group["id"] in faults)
    ]
    print(f"bench exit code {exit_code}; groups with an unexpected term: {unexpected_ids}")
    return exit_code == 0 and not unexpected_ids


def print_report(report: dict[str, Any], faults: dict[int, str]) -> None:
    phase, moves = report["phases"][0], report["moves"]
    print(f"{phase['operationsPerSecond']:.0f} operations/s, {report['errorCount']} errors")
    print(
        f"{report['verdict']['operationCount']} operations verified, violations: {report['verdict']['violationCounts']}"
    )
    for kind in ("reads", "writes"):
        latency = phase["streams"][0][kind]
        print(
            f"{kind}: p50 {latency['p50Millis']:.1f} ms, p99 {latency['p99Millis']:.1f} ms, max {latency['maxMillis']} ms"
        )
    cores = {role: round(seconds / phase["seconds"], 1) for role, seconds in phase["servers"]["cpuSeconds"].items()}
    outcomes = dict(Counter(f"{move['outcome']} {move['reason']}".strip() for move in moves["details"]))
    print(f"cores: {cores}; moves: {outcomes}; freeze: {moves['freeze']}")
    gaps = phase["longestWriteGapMillisByGroup"]
    for kind in ("kill", "pause"):
        kind_gaps = [round(gaps[str(group_id)]) for group_id, fault in faults.items() if fault == kind]
        print(f"longest write gap of each group with a {kind}, ms: {kind_gaps}")
    # At a low rate, the intervals between arrivals are as long as a failover.
    other_gaps = sorted(round(gap) for group_id, gap in gaps.items() if int(group_id) not in faults)
    print(f"median of the groups without a fault, ms: {other_gaps[len(other_gaps) // 2 :][:1]}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="directory of a new cluster")
    defaults = {"groups": 64, "routers": 200, "shards": 512, "base-port": 7400}
    defaults |= {"rate": 10_000, "load-seconds": 60, "lag-seconds": 0}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    options = parser.parse_args()
    directory: Path = options.dir
    layout = f"--groups {options.groups} --routers {options.routers} --shards {options.shards} --enable-fault-injection"
    subprocess.run([LAUNCHER, "--version"], check=True)
    start_seconds = time.monotonic()
    try:
        run_command(directory, "cluster", "up", "--detach", f"--base-port={options.base_port}", *layout.split())
        print(f"ready after {time.monotonic() - start_seconds:.1f} s")
        time.sleep(10)
        measure_idle_cpu(directory, "after start-up", 20)
        if options.load_seconds == 0:
            return 0
        has_passed = run_load(directory, options)
        time.sleep(10)
        measure_idle_cpu(directory, "after the load", 20)
        return 0 if has_passed else 1
    finally:
        run_command(directory, "cluster", "down")


if __name__ == "__main__":
    sys.exit(main())
